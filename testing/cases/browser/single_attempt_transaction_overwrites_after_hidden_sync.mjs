import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { checkResult, createVolume, getErrorKind, openSyncedReplica, readCommittedRows, sleep } from "./support_node.mjs";

const SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, status); CREATE TABLE note(body); INSERT INTO job VALUES (1, 'open')";
const completeJob = (database) => database.updateTable("job").set({ status: "done" }).where("id", "=", 1).execute();

async function runControlledTransaction(database) {
  const transaction = await database.startTransaction().execute();
  await completeJob(transaction);
  await transaction.commit().execute();
}

for (const [mode, isOffline, expectedKind] of [["checked", true, "Conflict"], ["strict", true, "StaleSnapshot"], ["checked", false, "no error"], ["strict", false, "no error"]]) {
  const volume = await createVolume(SCHEMA);
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  await replica.query("SELECT * FROM job");
  await other.execute("UPDATE job SET status = 'cancelled' WHERE id = 1");
  // Its reply brings a sync.
  const { lsn } = await replica.execute("INSERT INTO note VALUES (1)", [], { mode: "checked", retry: true });
  while ((await replica.getStatus()).lsn < lsn) await sleep(10);
  const runTransaction = () => replica.transaction((it) => it.execute("UPDATE job SET status = 'done' WHERE id = 1"), { mode });
  await replica.setOffline(isOffline);
  const errorKind = await getErrorKind(runTransaction());
  await replica.setOffline(false);
  await replica.sync();
  const [[status]] = await readCommittedRows(volume, "SELECT status FROM job");
  const name = `a ${mode} transaction runs ${isOffline ? "once offline" : "again online"}`;
  checkResult(name, errorKind === expectedKind && status === (isOffline ? "cancelled" : "done"), { errorKind, status });
  await Promise.all([replica.close(), other.close()]);
}

for (const [name, runWrite] of [
  ["control: a single write", completeJob],
  ["startTransaction", runControlledTransaction],
  ["a transaction of LazypageDialect", (database) => database.withoutPlugins().transaction().execute(completeJob)],
]) {
  // Every 17th write carries a sync.
  for (const noteCount of [0, 40]) {
    const volume = await createVolume(SCHEMA);
    const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
    const database = kysely(replica);
    await database.selectFrom("job").selectAll().execute();
    await other.execute("UPDATE job SET status = 'cancelled' WHERE id = 1");
    for (let index = 0; index < noteCount; index += 1) await database.insertInto("note").values({ body: index }).execute();
    const errorKind = await getErrorKind(runWrite(database));
    const [[status]] = await readCommittedRows(volume, "SELECT status FROM job");
    const prefix = noteCount === 0 && !name.startsWith("control") ? "control: " : "";
    checkResult(`${prefix}${name}, after ${noteCount} inserts`, errorKind === "Conflict" && status === "cancelled", { errorKind, status });
    await Promise.all([replica.close(), other.close()]);
  }
}
