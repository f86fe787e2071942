import { checkResult, context, createVolume, isEqual, openTab, origin, runSql, stopBrowser } from "./support_browser.mjs";

const [ROW_COUNT, ROWS_PER_QUERY] = [8000, 200];
const session = await context.newCDPSession(context.pages()[0]);
for (const [name, options] of [["control, a small cache", { cacheBytes: 2_000_000 }], ["the default cache", {}]]) {
  await session.send("Storage.clearDataForOrigin", { origin, storageTypes: "file_systems" });
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 12_000_000 });
  const volume = createVolume(`CREATE TABLE counter(value); INSERT INTO counter VALUES (0);
    CREATE TABLE note(text); CREATE TABLE photo(id INTEGER PRIMARY KEY, content);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT ${ROW_COUNT})
    INSERT INTO photo SELECT n, randomblob(3000) FROM series`);
  const tab = await openTab(volume, options);
  await tab.callMethod("sync");
  await tab.callMethod("pinQuery", "counter", "SELECT value FROM counter");
  for (let id = 0; id < ROW_COUNT; id += ROWS_PER_QUERY) {
    await tab.readRows("SELECT sum(length(hex(content))) FROM photo WHERE id BETWEEN ? AND ?", id, id + ROWS_PER_QUERY - 1);
  }
  const outcomes = [];
  for (const value of [1, 2]) {
    runSql(volume, `UPDATE counter SET value = ${value}; UPDATE photo SET content = randomblob(3000) WHERE id > ${ROW_COUNT - 100}`);
    const results = [await tab.callMethod("sync"), await tab.callMethod("queue", "INSERT INTO note VALUES ('done')")];
    const errors = results.filter(({ errorKind }) => errorKind).map(({ message }) => message.slice(0, 60));
    outcomes.push({ errors, rows: await tab.readRows("SELECT value FROM counter") });
    await tab.callMethod("sync");
    await tab.page.reload();
    await tab.openReplica();
  }
  checkResult(name, isEqual(outcomes.at(-1), { errors: [], rows: [[2]] }), outcomes);
  await tab.callMethod("close");
  await tab.page.close();
}
await stopBrowser();
