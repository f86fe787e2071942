import { checkResult, createVolume, openTab, runSql, stopBrowser } from "./support_browser.mjs";

for (const isAwaited of [true, false]) {
  const volume = createVolume("CREATE TABLE line(quantity CHECK (quantity > 0))");
  const tab = await openTab(volume);
  await tab.callMethod("sync");
  const outcome = await tab.page.evaluate((isAwaited) => {
    const insertLines = async (transaction) => {
      const insertLine = (quantity) => transaction.execute("INSERT INTO line VALUES (?)", [quantity]);
      if (isAwaited) await Promise.all([5, 0].map(insertLine));
      else [5, 0].forEach(insertLine);
    };
    return replica.transaction(insertLines).then(() => "committed", ({ kind }) => kind);
  }, isAwaited);
  const rows = runSql(volume, "SELECT quantity FROM line");
  checkResult(isAwaited ? "control, awaited" : "not awaited", outcome === "SqlError" && rows.length === 0, { outcome, rows });
  await tab.page.close();
}
await stopBrowser();
