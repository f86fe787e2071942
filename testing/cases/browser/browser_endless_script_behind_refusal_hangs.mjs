import { checkResult, createVolume, isEqual, network, openTab, sleep, stopBrowser, waitUntil } from "./support_browser.mjs";

const TIMEOUT_MS = 120_000;
const PATH_SQL = `UPDATE job SET path = (WITH RECURSIVE ancestor(id, path) AS (
    SELECT 1, '' UNION ALL
    SELECT parent_id, name || '/' || ancestor.path FROM ancestor JOIN job ON job.id = ancestor.id
  ) SELECT path FROM ancestor WHERE id IS NULL) WHERE id = 1`;

for (const [name, firstId] of [["control: the first write commits", 1], ["the first write is refused", 3]]) {
  const tab = await openTab(createVolume(`CREATE TABLE job(id INTEGER PRIMARY KEY, parent_id, name, path);
    INSERT INTO job VALUES (1, 2, 'pump', NULL), (2, 1, 'valve', NULL)`));
  await tab.readRows("SELECT * FROM job");
  network.isHoldingRequests = true;
  const calls = [];
  for (const sql of [`UPDATE job SET path = 'a' WHERE id = ${firstId}`, PATH_SQL]) {
    calls.push(tab.callMethod("execute", sql, [], { mode: "script" }));
    const isQueued = await waitUntil(async () => (await tab.callMethod("listOutbox")).length === calls.length);
    if (!isQueued) throw new Error(`the outbox lacks the write ${sql}`);
  }
  network.isHoldingRequests = false;
  const results = await Promise.race([Promise.all(calls), sleep(TIMEOUT_MS)]);
  const rows = results && (await tab.readRows("SELECT path FROM job WHERE id = 1"));
  checkResult(name, results?.[1].errorKind && isEqual(rows, [[firstId === 1 ? "a" : null]]), { results, rows });
}
await stopBrowser();
