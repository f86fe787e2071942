import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { checkResult, createVolume, getErrorKind, isEqual, openSyncedReplica, readCommittedRows, waitUntil } from "./support_node.mjs";

const SCHEMA = `CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours); INSERT INTO job VALUES (1, 'open', 0), (2, 'open', 0), (3, 'open', 0);
  CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job, body)`;
const INCREMENT_SQL = "UPDATE job SET hours = hours + 10 WHERE id = 2";

/** Opens a resident replica that has read the jobs, and then commits `unseenSql` on another device. */
async function prepareReplica(unseenSql, mode) {
  const volume = await createVolume(SCHEMA);
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  await replica.query("PRAGMA integrity_check");
  await replica.pinQuery("jobs", "SELECT * FROM job");
  const database = kysely(replica, { mode });
  await database.selectFrom("job").selectAll().execute();
  await other.execute(unseenSql);
  return { volume, replica, database };
}

const addHour = (database) => database.updateTable("job").set((expression) => ({ hours: expression("hours", "+", 1) })).where("id", "=", 2).execute();
const finishJob = (database) => getErrorKind(database.updateTable("job").set({ status: "done" }).where("id", "=", 1).execute());

for (const [name, unseenSql, mode, expectedHours] of [
  ["control: no second run", "UPDATE job SET status = 'cancelled' WHERE id = 3", "checked", 1],
  ["a second run", INCREMENT_SQL, "checked", 11],
  ["a script write", INCREMENT_SQL, "script", 11],
]) {
  const { replica, database } = await prepareReplica(unseenSql, mode);
  const { lsn: startLsn } = await replica.getStatus();
  await addHour(database);
  // An online read would sync by itself, so the status must show that the reply's sync has ended.
  const isSynced = name.startsWith("control") || (await waitUntil(async () => (await replica.getStatus()).lsn > startLsn));
  await replica.setOffline(true);
  const hours = await database.selectFrom("job").select("hours").orderBy("id").execute().then((rows) => rows[1].hours, (error) => error.kind);
  const errorKind = await finishJob(database);
  checkResult(`${name}: the pinned table offline`, hours === expectedHours && errorKind === "no error", { isSynced, hours, errorKind });
}

for (const [name, jobId] of [["control: no second run", 1], ["a second run", 4]]) {
  for (const [verb, buildWrite, expectedRows] of [
    ["an update", (database) => database.updateTable("note").set({ body: "edited" }), [["edited"]]],
    ["a deletion", (database) => database.deleteFrom("note"), []],
  ]) {
    const { volume, database } = await prepareReplica("INSERT INTO job VALUES (4, 'open', 0)", "checked");
    const { id } = await database.insertInto("note").values({ job_id: jobId, body: "new" }).returning("id").executeTakeFirstOrThrow();
    const errorKind = await getErrorKind(buildWrite(database).where("id", "=", id).execute());
    const rows = await readCommittedRows(volume, "SELECT body FROM note");
    checkResult(`${name}: ${verb} of the inserted row`, errorKind === "no error" && isEqual(rows, expectedRows), { errorKind, rows });
  }
}
