import { checkResult, createVolume, getErrorKind, isEqual, openSyncedReplica, readCommittedRows } from "./support_node.mjs";

const [INSERT_JOB, INSERT_NOTE] = ["INSERT INTO job(title) VALUES ('pump')", "INSERT INTO note VALUES (last_insert_rowid())"];
for (const mode of ["strict", "checked", "script"]) {
  for (const isOneCall of [true, false]) {
    const volume = await createVolume("CREATE TABLE job(id INTEGER PRIMARY KEY, title); CREATE TABLE note(job_id)");
    const replica = await openSyncedReplica(volume);
    if (!isOneCall) await replica.execute(INSERT_JOB, [], { mode });
    const errorKind = await getErrorKind(replica.execute(isOneCall ? `${INSERT_JOB}; ${INSERT_NOTE}` : INSERT_NOTE, [], { mode }));
    const [jobIds, noteJobIds] = [await readCommittedRows(volume, "SELECT id FROM job"), await readCommittedRows(volume, "SELECT job_id FROM note")];
    const expectedIds = errorKind === "no error" || isOneCall ? jobIds : [];
    const isCorrect = jobIds.length === 1 && isEqual(noteJobIds, expectedIds);
    checkResult(`${isOneCall ? "control, one call" : "two calls"}, ${mode}`, isCorrect, { errorKind, jobIds, noteJobIds });
    await replica.close();
  }
}
