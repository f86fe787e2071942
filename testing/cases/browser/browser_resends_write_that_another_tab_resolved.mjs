import {
  JOBS_SQL, checkResult, createVolume, network, openTab, runSql, stopBrowser, waitUntil,
} from "./support_browser.mjs";

const QUERY = "SELECT status FROM job WHERE id = 1";

for (const [name, mode, isDiscarded] of [
  ["control: discarded checked write", "checked", true],
  ["discarded strict write", "strict", true],
  ["resolved checked write", "checked", false],
]) {
  const volume = createVolume(JOBS_SQL);
  const owner = await openTab(volume);
  const [successor, caller] = [await openTab(volume), await openTab(volume)];
  await caller.callMethod("pinQuery", "screen", QUERY);
  network.isHoldingRequests = true;
  const sql = "UPDATE job SET status = 'mine' WHERE id = 1";
  const pendingResult = caller.callMethod("execute", sql, [], { mode });
  await waitUntil(async () => (await successor.callMethod("listOutbox")).length === 1);
  const pendingDialog = caller.page.waitForEvent("dialog");
  caller.page.evaluate(() => alert("message"));
  const dialog = await pendingDialog;
  await owner.page.close();
  runSql(volume, "UPDATE job SET status = 'theirs' WHERE id = 1");
  await successor.callMethod("getStatus");
  network.isHoldingRequests = false;
  await successor.callMethod("sync");
  const [conflict] = await successor.callMethod("listConflicts");
  if (isDiscarded) {
    await successor.callMethod("discardWrite", conflict.transactionId);
    await successor.callMethod("sync");
  } else {
    await successor.callMethod("resolveConflict", conflict.token, "mine");
  }
  await dialog.accept();
  const { status, errorKind } = await pendingResult;
  await successor.callMethod("sync");
  const [[committedValue]] = runSql(volume, QUERY);
  const isCorrect = isDiscarded
    ? committedValue === "theirs"
    : committedValue === "mine" && errorKind !== "Conflict";
  checkResult(name, isCorrect, { result: status ?? errorKind, committedValue });
}
await stopBrowser();
