import { checkResult, createVolume, getErrorKind, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours); INSERT INTO job VALUES (1, 'open', 0)";
const UPDATE_SQL = "UPDATE job SET hours = 7 WHERE id = 1";

for (const [name, source] of [
  ["control: a final query", `${UPDATE_SQL}; SELECT id, status FROM job WHERE id = 1`],
  ["RETURNING", `${UPDATE_SQL} RETURNING id, status`],
  ["a bind name", { statements: [{ sql: `${UPDATE_SQL} RETURNING id`, bind: ["job_id"] }, { sql: "SELECT id, status FROM job WHERE id = :job_id" }] }],
]) {
  const volume = await createVolume(SCHEMA);
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  const edit = replica.beginEdit();
  const [[id, shownStatus]] = (await edit.execute(source)).rows;
  await other.sync();
  await other.execute("UPDATE job SET status = 'cancelled' WHERE id = ?", [id]);
  await replica.sync();
  const errorKind = await getErrorKind(edit.execute("UPDATE job SET status = 'done' WHERE id = ?", [id]));
  const [[status]] = await readCommittedRows(volume, "SELECT status FROM job");
  checkResult(name, errorKind === "Conflict" && status === "cancelled", { shownStatus, errorKind, status });
  await Promise.all([replica.close(), other.close()]);
}
