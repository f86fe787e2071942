import { JOBS_SQL, checkResult, createVolume, isEqual, network, openTab, runSql, stopBrowser, waitUntil } from "./support_browser.mjs";

const SQL = "SELECT status FROM job WHERE id = ?";
for (const isSlow of [false, true]) {
  const volume = createVolume(JOBS_SQL);
  const tab = await openTab(volume);
  await tab.callMethod("sync");
  await tab.callMethod("pinQuery", "current job", SQL, [5]);
  network.isHoldingRequests = isSlow;
  const firstCall = tab.callMethod("pinQuery", "current job", SQL, [2000]);
  await (isSlow ? waitUntil(() => network.heldRequestCount > 0) : firstCall);
  const lastCall = tab.callMethod("pinQuery", "current job", SQL, [5]);
  const unpinCalls = [tab.callMethod("pinQuery", "other job", SQL, [2500]), tab.callMethod("unpinQuery", "other job")];
  // The owner starts calls in order, so this read follows those that have been sent.
  checkResult("control: a resident row is readable", isEqual(await tab.readRows(SQL, 5), [["open"]]), isSlow);
  network.isHoldingRequests = false;
  const errors = await Promise.all([firstCall, lastCall, ...unpinCalls]);
  checkResult("control: all calls succeed", !errors.some(Boolean), errors);
  // These replace the 24 recent queries, which a sync refreshes too.
  for (let index = 0; index < 30; index += 1) await tab.readRows(`${SQL} AND ${index + 1}`, 100 + 50 * index);
  runSql(volume, "UPDATE job SET status = 'done'");
  await tab.callMethod("sync");
  await tab.callMethod("setOffline", true);
  const rows = await tab.readRows(SQL, 5);
  checkResult(isSlow ? "overlapping calls" : "control: consecutive calls", isEqual(rows, [["done"]]), rows);
  const unpinnedRows = await tab.readRows(SQL, 2500);
  if (isSlow) checkResult("an unpinned query is not refreshed", unpinnedRows.errorKind === "NotResident", unpinnedRows);
}
await stopBrowser();
