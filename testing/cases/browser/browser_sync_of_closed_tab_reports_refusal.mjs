import assert from "node:assert";
import { checkResult, createVolume, isEqual, network, openTab, runSql, stopBrowser, waitUntil } from "./support_browser.mjs";

const TIMEOUT_MS = 60_000;

/** Calls `method`, and closes `tab` as if it had been killed after sending that call. */
async function closeTabDuringCall(tab, method) {
  if (method === "sync") {
    network.isHoldingRequests = true;
    await tab.page.evaluate(() => void replica.sync());
    assert(await waitUntil(() => network.heldRequestCount > 0, TIMEOUT_MS));
  } else {
    // This call has no request to hold, so the tab's later messages are dropped instead.
    await tab.page.evaluate(async (method) => {
      const reply = replica[method]();
      BroadcastChannel.prototype.postMessage = () => {};
      await reply;
    }, method);
  }
  await tab.page.close();
  network.isHoldingRequests = false;
}

for (const method of ["sync", "listOutbox", "listConflicts"]) {
  const volume = createVolume("CREATE TABLE note(id INTEGER PRIMARY KEY, text)");
  const [tab, otherTab] = [await openTab(volume), await openTab(volume)];
  await tab.callMethod("sync");
  await tab.readRows("SELECT * FROM note");
  await tab.callMethod("setOffline", true);
  await tab.callMethod("execute", "INSERT INTO note(text) VALUES ('mine')", [], { mode: "strict" });
  const [[id]] = await tab.readRows("SELECT id FROM note");
  runSql(volume, `INSERT INTO note VALUES (${id}, 'theirs')`);
  const { lsn } = await tab.callMethod("getStatus");
  await tab.callMethod("setOffline", false);
  if (method === "sync") await closeTabDuringCall(otherTab, method);
  else await otherTab.page.evaluate(() => replica.subscribe().close());
  assert(await waitUntil(async () => (await tab.callMethod("getStatus")).lsn > lsn, TIMEOUT_MS));
  if (method !== "sync") await closeTabDuringCall(otherTab, method);

  // The second edit follows the report at once, so it is meant for the row of the other device.
  await tab.page.evaluate(async ([method, id]) => {
    // Offline, the first edit is still being cancelled, which only `listOutbox` reports.
    await replica.setOffline(method === "listOutbox");
    await replica.queue(`UPDATE note SET text = text || ', before' WHERE id = ${id}`).catch(() => {});
    if (method === "listConflicts") {
      replica.subscribe();
      while ((await replica.getStatus()).queuedWriteCount > 0);
    }
    await replica[method]();
    await replica.queue(`UPDATE note SET text = text || ', after' WHERE id = ${id}`);
    await replica.setOffline(false);
  }, [method, id]);
  await tab.callMethod("sync");
  const rows = runSql(volume, `SELECT text FROM note WHERE id = ${id}`);
  checkResult(method, isEqual(rows, [["theirs, after"]]), rows);
  await tab.page.close();
}
await stopBrowser();
