import { setImmediate } from "node:timers/promises";
import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { checkResult, createVolume, getErrorKind, openSyncedReplica } from "./support_node.mjs";

const volume = await createVolume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')");
const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
const database = kysely(replica);
const [seenValues, refusedValues] = [new Set(), []];
for (let index = 0; index < 30; index += 1) {
  await replica.sync();
  await replica.query("PRAGMA integrity_check");
  await other.execute(`UPDATE job SET status = 'cancelled ${index}'`, [], { mode: "script" });
  let errorKind;
  getErrorKind(database.updateTable("job").set({ status: `paid ${index}` }).execute()).then((kind) => (errorKind = kind));
  while (!errorKind) {
    seenValues.add((await database.selectFrom("job").select("status").executeTakeFirstOrThrow()).status);
    await setImmediate();
  }
  if (errorKind === "Conflict") refusedValues.push(`paid ${index}`);
}
checkResult("control: the updates are refused", refusedValues.length === 30, refusedValues.length);
const leakedValues = refusedValues.filter((value) => seenValues.has(value));
checkResult("no read shows a refused value", leakedValues.length === 0, leakedValues);
