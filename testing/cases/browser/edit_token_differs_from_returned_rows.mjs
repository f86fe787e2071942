import { randomUUID } from "node:crypto";
import { checkResult, createVolume, getErrorKind, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours, date); INSERT INTO job VALUES (1, 'open', 0, 0)";

for (const [name, query, isRepeated] of [
  ["control: a plain query", "SELECT status FROM job WHERE id = 1", false],
  ["control: the repetition of a plain query", "SELECT status FROM job WHERE id = 1", true],
  ["a condition on changes()", "SELECT status FROM job WHERE id = 1 AND changes() > 0", false],
  ["the repetition of a query of the column `date`", "SELECT status, date FROM job WHERE id = 1", true],
]) {
  const volume = await createVolume(SCHEMA);
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  const edit = replica.beginEdit();
  const call = [`UPDATE job SET hours = 7 WHERE id = 1; ${query}`, [], { mode: "checked", transactionId: randomUUID() }];
  // With `isRepeated`, this call stands for one whose reply is lost.
  let { rows } = await (isRepeated ? replica : edit).execute(...call);
  await other.execute("UPDATE job SET status = 'cancelled' WHERE id = 1", [], { mode: "script" });
  await replica.sync();
  if (isRepeated) ({ rows } = await edit.execute(...call));
  const errorKind = await getErrorKind(edit.execute("UPDATE job SET status = 'done' WHERE id = 1", [], { mode: "checked" }));
  const [[status]] = await readCommittedRows(volume, "SELECT status FROM job");
  checkResult(name, rows[0][0] === "open" && errorKind === "Conflict" && status === "cancelled", { rows, errorKind, status });
  await Promise.all([replica.close(), other.close()]);
}
