import {
  JOBS_SQL, checkResult, createVolume, network, openTab, runSql, sleep, stopBrowser,
} from "./support_browser.mjs";

const PART_SQL = "CREATE TABLE part(stock CHECK (stock >= 0)); INSERT INTO part VALUES (1)";

for (const [name, quantity, isClosed] of [
  ["control: the tab stays open", 3, false],
  ["control: valid on the old snapshot", 1, true],
  ["the tab closes", 3, true],
]) {
  const volume = createVolume(`${JOBS_SQL}; ${PART_SQL}`);
  const tab = await openTab(volume);
  await tab.readRows("SELECT * FROM part");
  runSql(volume, "UPDATE part SET stock = 10");
  network.isHoldingRequests = true;
  const pendingResults = [
    ["UPDATE job SET status = 'done' WHERE id = 1500", "strict"],
    [`UPDATE part SET stock = stock - ${quantity}`, "script"],
    ["INSERT INTO note VALUES (1, 'parts taken')", "script"],
  ].map(([sql, mode]) => tab.callMethod("execute", sql, [], { mode }));
  await tab.callMethod("getStatus");
  await sleep(300);
  if (isClosed) await tab.page.close();
  const nextTab = await openTab(volume);
  network.isHoldingRequests = false;
  await Promise.all(pendingResults);
  const { conflicts } = await nextTab.callMethod("sync");
  const [[stock, noteCount]] = runSql(volume, "SELECT stock, count(id) FROM part LEFT JOIN note");
  const isCorrect = stock === 10 - quantity || conflicts.length > 0;
  checkResult(name, isCorrect, { stock, noteCount, refusedCount: conflicts.length });
}
await stopBrowser();
