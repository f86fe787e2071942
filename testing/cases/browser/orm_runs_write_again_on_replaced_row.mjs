import { createRequire } from "node:module";
import { drizzle } from "../../../bindings/browser/js/integrations/drizzle.js";
import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { checkResult, createVolume, getErrorKind, isEqual, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const { sql } = createRequire(new URL("../../../bindings/browser/", import.meta.url))("drizzle-orm");
const SCHEMA = `CREATE TABLE job(id INTEGER PRIMARY KEY, customer, hours); CREATE TABLE note(job_id REFERENCES job, body);
  INSERT INTO job VALUES (1, 'Adams', 0), (2, 'Baker', 0)`;
const WRITES = {
  "Kysely inserts a note": (replica, options) => kysely(replica, options).insertInto("note").values({ job_id: 2, body: "for Baker" }).execute(),
  "Kysely increments hours": (replica, options) =>
    kysely(replica, options).updateTable("job").set((expression) => ({ hours: expression("hours", "+", 3) })).where("id", "=", 2).execute(),
  "Drizzle inserts a note": async (replica, options) => drizzle(replica, options).run(sql`INSERT INTO note VALUES (${2}, 'for Baker')`),
};

for (const [prefix, options] of [["control: retry false, ", { retry: false }], ["", {}]]) {
  for (const [name, runWrite] of Object.entries(WRITES)) {
    const volume = await createVolume(SCHEMA);
    const [replica, office] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
    await replica.query("PRAGMA integrity_check");
    await kysely(replica).selectFrom("job").selectAll().where("id", "=", 2).execute();
    await office.execute("DELETE FROM job WHERE id = 2");
    await office.execute("INSERT INTO job(customer, hours) VALUES ('Clark', 0)");
    const errorKind = await getErrorKind(runWrite(replica, options));
    const rows = await readCommittedRows(volume, "SELECT customer, hours, body FROM job LEFT JOIN note ON job_id = id WHERE id = 2");
    checkResult(prefix + name, errorKind === "Conflict" && isEqual(rows, [["Clark", 0, null]]), { errorKind, rows });
    await Promise.all([replica.close(), office.close()]);
  }
}
