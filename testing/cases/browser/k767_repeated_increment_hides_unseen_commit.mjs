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
