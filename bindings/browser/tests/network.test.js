// Stalled and failing networks, killed tabs, and subscriptions. A stalled request never times out
// here, so a call that waits for one fails its test by the test's timeout.

import assert from "node:assert/strict";
import test from "node:test";
import { Browser, WITHOUT_JSPI, createVolume, runSql, waitUntil } from "./support.js";

const ITEMS = `CREATE TABLE item (id INTEGER PRIMARY KEY, count INTEGER, padding TEXT);
  WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 5000)
  INSERT INTO item SELECT n, 0, printf('%0500d', n) FROM series`;
const READ_COUNT = "SELECT count FROM item WHERE id = ?";
const APPEND_DIGIT = "UPDATE item SET count = 10 * count + ? WHERE id = ?";
const OPTIONS = { timeout: 180_000 };

for (const [build, prefix] of [["jspi", ""], ["asyncify", WITHOUT_JSPI]]) {
  const startBrowser = async (context, volume) => {
    createVolume(volume, ITEMS);
    const browser = await Browser.start(context);
    browser.scriptPrefixes["/js/coroutines.js"] = prefix;
    const request = browser.context.waitForEvent("request", (request) => request.url().endsWith(".wasm"));
    const tab = await browser.openRelayedTab(volume);
    assert.equal((await request).url().includes("asyncify"), build === "asyncify");
    await tab.readRows(READ_COUNT, 1);
    return [browser, tab];
  };

  test(`${build}: local reads and writes do not wait for stalled calls`, OPTIONS, async (context) => {
    const volume = `stalled-${build}`;
    const [browser, tab] = await startBrowser(context, volume);
    browser.setNetwork("stalled");
    const calls = [tab.call("sync"), tab.readRows(READ_COUNT, 4000), tab.call("execute", APPEND_DIGIT, [1, 1], { mode: "checked" })];
    await browser.waitForStalledRequest();
    assert.equal((await tab.call("queue", APPEND_DIGIT, [2, 1])).status, "queued");
    assert.deepEqual(await tab.readRows(READ_COUNT, 1), [[12]]);
    assert.equal((await tab.call("listOutbox")).length, 2);

    browser.setNetwork("working");
    const [, rows, write] = await Promise.all(calls);
    assert.deepEqual([rows, write.status], [[[0]], "committed"]);
    await tab.call("sync");
    assert.deepEqual(runSql(volume, "SELECT count FROM item WHERE id = 1"), [[12]]);
  });

  test(`${build}: going offline waits for the pages of predicted reads`, OPTIONS, async (context) => {
    const [, tab] = await startBrowser(context, `predicted-${build}`);
    await tab.call("execute", "CREATE INDEX item_by_list ON item (id % 500, id)");
    const reader = await tab.page.evaluate(async (options) => {
      const { openReplica } = await import("/js/index.js");
      const reader = await openReplica({ ...options, name: "reader" });
      const getEpoch = async () => (await reader.getStatus()).dataVersion.split("/")[0];
      const [firstEpoch, counts] = [await getEpoch(), []];
      for (let list = 1; list < 400; list += 50) {
        await reader.setOffline(false);
        const { rows } = await reader.query("SELECT id FROM item INDEXED BY item_by_list WHERE id % 500 = ?", [list]);
        await reader.query("SELECT count FROM item WHERE id = ?", rows[1]);
        await reader.setOffline(true);
        counts.push(await reader.query("SELECT count FROM item WHERE id = ?", rows[2]).then(({ rows }) => rows[0][0], () => null));
      }
      return { lastCount: counts.at(-1), hasRestarted: firstEpoch !== (await getEpoch()) };
    }, tab.options);
    assert.deepEqual(reader, { lastCount: 0, hasRestarted: false });
  });

  test(`${build}: writes behind a stalled call survive a killed tab, in order`, OPTIONS, async (context) => {
    const volume = `killed-${build}`;
    const [browser, tab] = await startBrowser(context, volume);
    browser.setNetwork("stalled");
    await tab.startCall("sync");
    await tab.startCall("execute", APPEND_DIGIT, [1, 1]);
    await tab.startCall("execute", APPEND_DIGIT, [2, 1], { mode: "checked" });
    // This one waits for its pages, and the others wait for it.
    await tab.startCall("execute", APPEND_DIGIT, [7, 4000], { mode: "strict" });
    await tab.startCall("execute", APPEND_DIGIT, [3, 1], { retry: true });
    await tab.startCall("queue", APPEND_DIGIT, [4, 1]);
    await tab.crashPage();

    const successor = await browser.openRelayedTab(volume);
    assert.equal((await successor.call("listOutbox")).length, 5);
    browser.setNetwork("working");
    assert.deepEqual((await successor.call("sync")).conflicts, []);
    await successor.page.reload().then(() => successor.openReplica());
    assert.deepEqual(await successor.call("listOutbox"), []);
    assert.deepEqual(runSql(volume, "SELECT id, count FROM item WHERE count > 0"), [[1, 1234], [4000, 7]]);
  });

  test(`${build}: interleaved calls keep their own state`, OPTIONS, async (context) => {
    const volume = `interleaved-${build}`;
    const [, tab] = await startBrowser(context, volume);
    const results = await tab.page.evaluate(([appendDigit]) => {
      const sumIds = "SELECT sum(padding + 0), ?1 FROM item WHERE id % 100 = ?1 AND id BETWEEN 50 * ?1 AND 50 * ?1 + 199";
      const runCalls = (index) =>
        Promise.all([replica.query(sumIds, [index]), replica.execute(appendDigit, [index % 10, 1 + 500 * Math.floor(index / 10)], { mode: "checked" }), replica.sync()]);
      return Promise.all(Array.from({ length: 90 }, (_, index) => runCalls(index + 1)));
    }, [APPEND_DIGIT]);
    for (const [index, [query, write]] of results.entries()) {
      const ids = Array.from({ length: 200 }, (_, offset) => 50 * (index + 1) + offset).filter((id) => id % 100 === index + 1);
      assert.deepEqual([query.rows, write.status], [[[ids[0] + ids[1], index + 1]], "committed"]);
    }
    assert.deepEqual(runSql(volume, "SELECT count FROM item WHERE count > 0").flat(), Array(9).fill(123_456_789));
  });
}

test("a write on a replica that has never synced survives a killed tab", OPTIONS, async (context) => {
  createVolume("unsynced", ITEMS);
  const browser = await Browser.start(context);
  browser.setNetwork("stalled");
  const tab = await browser.openRelayedTab("unsynced");
  await tab.startCall("execute", APPEND_DIGIT, [5, 1]);
  await tab.crashPage();
  browser.setNetwork("working");
  const nextTab = await browser.openRelayedTab("unsynced");
  const { committed, conflicts } = await nextTab.call("sync");
  assert.deepEqual([committed, conflicts.map(({ state, error }) => [state, error])], [[], [["refused", "NotResident"]]]);
  await nextTab.call("retryWrite", conflicts[0].transactionId, { force: true });
  assert.equal((await nextTab.call("sync")).committed.length, 1);
  assert.deepEqual(runSql("unsynced", "SELECT count FROM item WHERE id = 1"), [[5]]);
});

test("a subscription delivers commits and uploads writes, across an outage and a takeover", OPTIONS, async (context) => {
  createVolume("subscribed", ITEMS);
  const browser = await Browser.start(context);
  const [owner, tab] = [await browser.openRelayedTab("subscribed"), await browser.openRelayedTab("subscribed")];
  await tab.page.evaluate(() => {
    globalThis.subscription = replica.subscribe({ onSync: ({ lsn }) => (globalThis.syncedLsn = lsn) });
    replica.addEventListener("change", ({ detail }) => (globalThis.lastStatus = detail));
  });
  const commitAndWait = async (count, lsn) => {
    runSql("subscribed", `UPDATE item SET count = ${count} WHERE id = 1`);
    await tab.page.waitForFunction((lsn) => globalThis.syncedLsn === lsn && globalThis.lastStatus?.lsn === lsn, lsn);
    assert.deepEqual(await tab.readRows(READ_COUNT, 1), [[count]]);
  };
  await commitAndWait(1, 2);
  await commitAndWait(2, 3);

  browser.setNetwork("failing");
  await tab.page.waitForFunction(() => globalThis.lastStatus.connectionError?.includes("502"));
  await tab.call("queue", APPEND_DIGIT, [3, 1]);
  browser.setNetwork("working");
  await tab.page.waitForFunction(() => !globalThis.lastStatus.connectionError && globalThis.lastStatus.queuedWriteCount === 0);
  assert.deepEqual(runSql("subscribed", "SELECT count FROM item WHERE id = 1"), [[23]]);

  await owner.page.close();
  await commitAndWait(4, 5);

  // The server's keep-alives stop once the subscription has ended.
  await tab.page.evaluate(() => globalThis.subscription.close());
  await waitUntil(async () => {
    const { bytesDown } = await tab.call("getStatus");
    await tab.page.waitForTimeout(3000);
    return (await tab.call("getStatus")).bytesDown === bytesDown;
  });
});

test("a takeover waits for files that Safari reports as held with InvalidStateError", OPTIONS, async (context) => {
  createVolume("safari", ITEMS);
  const browser = await Browser.start(context);
  const owner = await browser.openTab("safari");
  await owner.readRows(READ_COUNT, 1);
  await owner.call("queue", APPEND_DIGIT, [1, 1]);
  browser.scriptPrefixes["/js/host.js"] = `{
    const { prototype } = FileSystemFileHandle;
    const openHandle = prototype.createSyncAccessHandle;
    let failureCount = 0;
    prototype.createSyncAccessHandle = function () {
      return ++failureCount <= 5 ? Promise.reject(new DOMException("held", "InvalidStateError")) : openHandle.call(this);
    };
  }`;
  const successor = await browser.openTab("safari");
  await owner.page.close();
  assert.deepEqual(await successor.readRows(READ_COUNT, 1), [[1]]);
});
