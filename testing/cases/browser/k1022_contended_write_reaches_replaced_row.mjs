import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { checkResult, createVolume, getErrorKind, isEqual, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, customer, hours); INSERT INTO job VALUES (1, 'Adams', 0), (2, 'Baker', 0)";
const addHours = (database, id) =>
  database.updateTable("job").set((expression) => ({ hours: expression("hours", "+", 3) })).where("id", "=", id).execute();

// The driver's clock advances only as stated.
let timeMs = 0;
performance.now = () => timeMs;

for (const [name, delayMs] of [["control: after 2 s", 2000], ["at once", 0]]) {
  const volume = await createVolume(SCHEMA);
  const [replica, office] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  const database = kysely(replica);
  await database.selectFrom("job").selectAll().execute();
  await office.execute("UPDATE job SET hours = 1 WHERE id = 1");
  await addHours(database, 1);
  await office.execute("DELETE FROM job WHERE id = 2", [], { mode: "script" });
  await office.execute("INSERT INTO job VALUES (2, 'Clark', 0)", [], { mode: "script" });
  timeMs += delayMs;
  const errorKind = await getErrorKind(addHours(database, 2));
  const rows = await readCommittedRows(volume, "SELECT customer, hours FROM job WHERE id = 2");
  checkResult(name, errorKind === "Conflict" && isEqual(rows, [["Clark", 0]]), { errorKind, rows });
  await Promise.all([replica.close(), office.close()]);
}
