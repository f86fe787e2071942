import { checkResult, createVolume, isEqual, openTab, runSql, stopBrowser } from "./support_browser.mjs";

for (const isImmediate of [false, true]) {
  const volume = createVolume("CREATE TABLE note(id INTEGER PRIMARY KEY, text)");
  const tab = await openTab(volume);
  await tab.callMethod("sync");
  await tab.readRows("SELECT * FROM note");
  await tab.callMethod("setOffline", true);
  await tab.callMethod("execute", "INSERT INTO note(text) VALUES ('mine')", [], { mode: "strict" });
  const [[id]] = await tab.readRows("SELECT id FROM note");
  runSql(volume, `INSERT INTO note VALUES (${id}, 'theirs')`);
  await tab.callMethod("setOffline", false);
  await tab.page.evaluate(async (isImmediate) => {
    await replica.sync();
    if (!isImmediate) await replica.query("SELECT 1");
    await replica.close();
  }, isImmediate);
  await tab.openReplica();
  await tab.callMethod("queue", `UPDATE note SET text = 'edited' WHERE id = ${id}`);
  await tab.callMethod("sync");
  const rows = runSql(volume, "SELECT text FROM note");
  checkResult(isImmediate ? "close follows sync" : "control: a query precedes close", isEqual(rows, [["edited"]]), rows);
  await tab.page.close();
}
await stopBrowser();
