import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { checkResult, createVolume, getErrorKind, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const SCHEMA = "CREATE TABLE job(status); INSERT INTO job VALUES ('open'); CREATE TABLE counter(value); INSERT INTO counter VALUES (0)";

for (const [name, incrementsCounter] of [["control: no increment", false], ["an increment between the read and the write", true]]) {
  const volume = await createVolume(SCHEMA);
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  await replica.query("PRAGMA integrity_check");
  const database = kysely(replica);
  const { status } = await database.selectFrom("job").select("status").executeTakeFirstOrThrow();
  await other.execute("UPDATE job SET status = 'cancelled'; UPDATE counter SET value = value + 1");
  if (incrementsCounter) await database.updateTable("counter").set((expression) => ({ value: expression("value", "+", 1) })).execute();
  const errorKind = await getErrorKind(database.updateTable("job").set({ status: "done" }).execute());
  const [[committedStatus]] = await readCommittedRows(volume, "SELECT status FROM job");
  checkResult(name, errorKind === "Conflict" && committedStatus === "cancelled", { status, errorKind, committedStatus });
}

for (const [name, unseenSql] of [["control: no second run", "SELECT 1"], ["a second run and another write", "UPDATE job SET hours = hours + 10 WHERE id = 2"]]) {
  const volume = await createVolume("CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours); INSERT INTO job VALUES (1, 'open', 0), (2, 'open', 0), (3, 'open', 0)");
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  await replica.query("PRAGMA integrity_check");
  const database = kysely(replica);
  const finishJob = (id) => getErrorKind(database.updateTable("job").set({ status: "done" }).where("id", "=", id).execute());
  await database.selectFrom("job").selectAll().execute();
  await other.execute(`UPDATE job SET status = 'cancelled' WHERE id = 1; ${unseenSql}`);
  await database.updateTable("job").set((expression) => ({ hours: expression("hours", "+", 1) })).where("id", "=", 2).execute();
  const errorKinds = [await finishJob(3), await finishJob(1)];
  const [[committedStatus]] = await readCommittedRows(volume, "SELECT status FROM job WHERE id = 1");
  checkResult(name, errorKinds[1] === "Conflict" && committedStatus === "cancelled", { errorKinds, committedStatus });
}
