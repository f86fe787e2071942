import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { CASE_DIRECTORY, checkResult, createVolume, getErrorKind, openSyncedReplica, runLazypage, waitUntil } from "./support_node.mjs";

const { processes } = runLazypage("cluster", "status", "--data-dir", `${CASE_DIRECTORY}/cluster`);
const signalNodes = (signal) => processes.filter(({ role }) => role === "node").forEach(({ pid }) => process.kill(pid, signal));

for (const [name, hasQueuedWrite] of [["control: a waiting write", false], ["a waiting write and a queued one", true]]) {
  const volume = await createVolume("CREATE TABLE job(status); INSERT INTO job VALUES ('open'); CREATE TABLE note(body); CREATE TABLE site(name)");
  const replica = await openSyncedReplica(volume, { timeoutMs: 60_000 });
  await replica.query("PRAGMA integrity_check");
  const database = kysely(replica);
  let write;
  signalNodes("SIGSTOP");
  try {
    let isWriteFinished = false;
    write = getErrorKind(database.updateTable("job").set({ status: "done" }).execute()).finally(() => (isWriteFinished = true));
    await waitUntil(async () => (await replica.listOutbox()).length === 1);
    if (hasQueuedWrite) await replica.queue("INSERT INTO note VALUES ('text')");
    const errorKind = await getErrorKind(database.selectFrom("site").selectAll().execute());
    // If the read has waited for the timeout, the write's rejection precedes the reply to this call.
    await replica.listOutbox();
    checkResult(name, errorKind === "no error" && !isWriteFinished, { errorKind, isWriteFinished });
  } finally {
    signalNodes("SIGCONT");
  }
  await write;
  await replica.close();
}
