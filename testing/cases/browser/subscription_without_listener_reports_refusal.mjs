import { checkResult, createVolume, isEqual, openTab, runSql, stopBrowser, waitUntil } from "./support_browser.mjs";

for (const hasListener of [true, false]) {
  const volume = createVolume("CREATE TABLE note(id INTEGER PRIMARY KEY, text)");
  const tab = await openTab(volume);
  await tab.callMethod("sync");
  await tab.readRows("SELECT * FROM note");
  await tab.callMethod("setOffline", true);
  await tab.callMethod("execute", "INSERT INTO note(text) VALUES ('mine')", [], { mode: "strict" });
  const [[id]] = await tab.readRows("SELECT id FROM note");
  runSql(volume, `INSERT INTO note VALUES (${id}, 'theirs')`);
  await tab.callMethod("setOffline", false);
  const sql = `UPDATE note SET text = 'edited' WHERE id = ${id}`;
  if (hasListener) {
    await tab.page.evaluate((sql) => new Promise((onSync) => replica.subscribe({ onSync })).then(() => replica.queue(sql)), sql);
  } else {
    const { lsn } = await tab.callMethod("getStatus");
    await tab.page.evaluate(() => void replica.subscribe());
    // Only the subscription's second sync can bring the later commit, so its first one has ended by then.
    for (const expectedLsn of [lsn + 1, lsn + 2]) {
      if (expectedLsn > lsn + 1) runSql(volume, "INSERT INTO note VALUES (-1, 'later')");
      const hasSynced = await waitUntil(async () => (await tab.callMethod("getStatus")).lsn === expectedLsn, 45_000);
      checkResult("control: the subscription syncs", hasSynced, expectedLsn);
    }
    await tab.callMethod("queue", sql);
  }
  await tab.callMethod("sync");
  const rows = runSql(volume, `SELECT text FROM note WHERE id = ${id}`);
  checkResult(hasListener ? "control: after onSync" : "without onSync", isEqual(rows, [[hasListener ? "edited" : "theirs"]]), rows);
}
await stopBrowser();
