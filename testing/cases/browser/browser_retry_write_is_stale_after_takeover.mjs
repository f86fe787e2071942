import {
  JOBS_SQL, checkResult, createVolume, network, openTab, runSql, stopBrowser, waitUntil,
} from "./support_browser.mjs";

for (const isClosed of [false, true]) {
  const volume = createVolume(JOBS_SQL);
  const [owner, tab] = [await openTab(volume), await openTab(volume)];
  await tab.readRows("SELECT * FROM counter");
  runSql(volume, "INSERT INTO note VALUES (1, 'unrelated')");
  network.isHoldingRequests = true;
  const sql = "UPDATE counter SET value = value + 1";
  const pendingResult = tab.callMethod("execute", sql, [], { retry: true });
  await waitUntil(() => network.heldRequestCount > 0);
  if (isClosed) await owner.page.close();
  await tab.callMethod("getStatus");
  network.isHoldingRequests = false;
  const { status, errorKind } = await pendingResult;
  const [[value]] = runSql(volume, "SELECT value FROM counter");
  const name = isClosed ? "the owner closes" : "control: the owner stays open";
  checkResult(name, status === "committed" && value === 1, { status, errorKind, value });
}
await stopBrowser();
