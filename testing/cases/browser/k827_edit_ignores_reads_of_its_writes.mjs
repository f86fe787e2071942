import { checkResult, createVolume, getErrorKind, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours); INSERT INTO job VALUES (1, 'open', 0)";
const [UPDATE_SQL, QUERY_SQL] = ["UPDATE job SET hours = 7 WHERE id = 1", "SELECT id, status FROM job WHERE id = 1"];
const INSERT_SQL = "INSERT INTO job(status, hours) VALUES ('open', 0)";

async function insertAndRead(transaction, usesFunction) {
  const { rows } = await transaction.execute(`${INSERT_SQL} RETURNING id`);
  if (usesFunction) return transaction.query("SELECT id, status FROM job WHERE id = last_insert_rowid()");
  return transaction.query("SELECT id, status FROM job WHERE id = ?", rows[0]);
}

for (const mode of ["checked", "strict"]) {
  for (const [name, loadForm] of [
    ["control: two calls", (edit) => edit.execute(UPDATE_SQL, [], { mode }).then(() => edit.execute(QUERY_SQL))],
    ["control: the script in a transaction", (edit) => edit.transaction((it) => it.execute(`${UPDATE_SQL}; ${QUERY_SQL}`), { mode })],
    ["control: a new row by parameter", (edit) => edit.transaction((it) => insertAndRead(it, false), { mode })],
    ["the script in execute", (edit) => edit.execute(`${UPDATE_SQL}; ${QUERY_SQL}`, [], { mode })],
    ["a new row by last_insert_rowid()", (edit) => edit.transaction((it) => insertAndRead(it, true), { mode })],
  ]) {
    const volume = await createVolume(SCHEMA);
    const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
    const edit = replica.beginEdit();
    const [[id, shownStatus]] = (await loadForm(edit)).rows;
    await other.sync();
    await other.execute("UPDATE job SET status = 'cancelled' WHERE id = ?", [id]);
    await replica.sync();
    const errorKind = await getErrorKind(edit.execute("UPDATE job SET status = 'done' WHERE id = ?", [id], { mode }));
    const [[status]] = await readCommittedRows(volume, `SELECT status FROM job WHERE id = ${id}`);
    checkResult(`${name} (${mode})`, errorKind === "Conflict" && status === "cancelled", { shownStatus, errorKind, status });
    await Promise.all([replica.close(), other.close()]);
  }
}
