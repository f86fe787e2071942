// Write calls whose tab or owner ends, blocks or needs a token before they are answered.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import test from "node:test";
import { setTimeout } from "node:timers/promises";
import { Browser, WITHOUT_JSPI, createToken, createVolume, runSql, waitUntil } from "./support.js";

const ITEMS = `CREATE TABLE item (id INTEGER PRIMARY KEY, count INTEGER CHECK (count >= 0), padding TEXT);
  WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 5000)
  INSERT INTO item SELECT n, 0, printf('%0500d', n) FROM series`;
const READ_COUNT = "SELECT count FROM item WHERE id = ?";
const APPEND_DIGIT = "UPDATE item SET count = 10 * count + ? WHERE id = ?";
const LIST_COUNTS = "SELECT id, count FROM item WHERE count > 0";
const OPTIONS = { timeout: 180_000 };

/** Returns the browser, the owning tab and another tab. Only item 1 is resident. */
async function openTabs(context, volume, options = {}, scriptPrefixes = {}) {
  createVolume(volume, ITEMS);
  const browser = Object.assign(await Browser.start(context), { scriptPrefixes });
  const [owner, tab] = [await browser.openRelayedTab(volume, options), await browser.openRelayedTab(volume, options)];
  await tab.readRows(READ_COUNT, 1);
  return [browser, owner, tab];
}

const listErrors = async (tab) => (await tab.call("listOutbox")).map(({ error }) => error);

test("failures after a wait are thrown in an open tab, and listed for a closed one", OPTIONS, async (context) => {
  const [browser, owner, tab] = await openTabs(context, "failed-calls");
  for (const [id, isClosed] of [[2000, false], [4000, true]]) {
    const { readToken } = await tab.call("query", READ_COUNT, [1]);
    runSql("failed-calls", "UPDATE item SET count = count + 1 WHERE id = 1");
    browser.setNetwork("stalled");
    const calls = Promise.allSettled([
      tab.call("execute", APPEND_DIGIT, [1, id]),
      tab.call("queue", APPEND_DIGIT, [-1, 2]),
      tab.call("execute", APPEND_DIGIT, [1, 1], { mode: "checked", retry: true, basedOn: readToken }),
    ]);
    await tab.call("getStatus");
    if (isClosed) await tab.crashPage();
    browser.setNetwork("working");
    const expected = ["StaleSnapshot", "SqlError", "Conflict"];
    if (isClosed) await waitUntil(async () => (await listErrors(owner)).filter(Boolean).length === 3);
    else assert.deepEqual((await calls).map(({ reason }) => reason?.kind), expected);
    assert.deepEqual(await listErrors(owner), isClosed ? expected : []);
    await owner.call("sync");
  }
  assert.deepEqual(runSql("failed-calls", LIST_COUNTS), [[1, 2]]);
});

test("a closed tab's write is queued when the fetch of its pages fails", OPTIONS, async (context) => {
  const [browser, owner, tab] = await openTabs(context, "closed-caller");
  browser.setNetwork("stalled");
  await tab.startCall("execute", APPEND_DIGIT, [7, 4000]);
  await tab.page.close();
  const isWorkerLock = ({ name }) => name !== "lazypage-request";
  await waitUntil(async () => (await owner.page.evaluate(() => navigator.locks.query())).held.filter(isWorkerLock).length === 2);
  await owner.call("setOffline", true);
  await waitUntil(async () => (await listErrors(owner)).length === 1);
  browser.setNetwork("working");
  await owner.call("setOffline", false);
  await owner.call("sync");
  assert.deepEqual(runSql("closed-caller", LIST_COUNTS), [[4000, 7]]);
});

for (const [build, prefix] of [["jspi", ""], ["asyncify", WITHOUT_JSPI]]) {
  test(`${build}: writes keep their order through a token refresh, and a failed refresh is reported`, OPTIONS, async (context) => {
    const volume = `refresh-${build}`;
    const [, , tab] = await openTabs(context, volume, {}, { "/js/coroutines.js": prefix });
    await tab.page.evaluate((token) => replica.setToken(token), createToken(volume, "--expires", "1s"));
    await setTimeout(2500);
    // `refreshToken` returns `undefined` so far.
    await assert.rejects(tab.call("execute", APPEND_DIGIT, [9, 4000]), { kind: "TokenExpired" });
    assert.deepEqual(await listErrors(tab), []);
    await tab.page.evaluate((token) => void (globalThis.freshToken = new Promise((resolve) => globalThis.setTimeout(resolve, 1000, token))), createToken(volume));
    await Promise.all([
      tab.call("execute", APPEND_DIGIT, [1, 4000], { retry: true }),
      tab.call("execute", APPEND_DIGIT, [2, 4000], { mode: "script" }),
      tab.call("queue", APPEND_DIGIT, [3, 4000]),
    ]);
    await tab.call("sync");
    assert.deepEqual(runSql(volume, LIST_COUNTS), [[4000, 123]]);
  });
}

test("a blocked tab gets the outcome of its write after another tab has resolved it", OPTIONS, async (context) => {
  const [browser, owner, tab] = await openTabs(context, "blocked-caller");
  runSql("blocked-caller", "UPDATE item SET count = 5 WHERE id = 1");
  browser.setNetwork("stalled");
  const write = tab.call("execute", "UPDATE item SET count = 7 WHERE id = 1", [], { mode: "checked" });
  await tab.call("getStatus");
  const unblockPage = await tab.blockPage();
  browser.setNetwork("working");
  await waitUntil(async () => (await owner.call("sync")).conflicts.length === 1);
  await owner.call("resolveConflict", (await owner.call("listConflicts"))[0].token, "mine");
  await unblockPage();
  assert.equal((await write).status, "committed");
  assert.deepEqual(runSql("blocked-caller", LIST_COUNTS), [[1, 7]]);
});

test("a repeated write that is in the outbox does not fail with StorageNotPersistent", OPTIONS, async (context) => {
  const [browser, owner, tab] = await openTabs(context, "repeated-evictable", { allowEvictableOutbox: false });
  browser.setNetwork("stalled");
  const options = { transactionId: randomUUID() };
  const assertQueued = () => assert.rejects(tab.call("execute", APPEND_DIGIT, [1, 1], options), { kind: "Unavailable" });
  const firstCall = assertQueued();
  await browser.waitForStalledRequest();
  await owner.call("setOffline", true);
  await firstCall;
  await assertQueued();
  assert.deepEqual(await listErrors(owner), [null]);
});

test("a write log of release 0.2.0 is recovered", OPTIONS, async (context) => {
  const [, owner, tab] = await openTabs(context, "old-log");
  await Promise.all([owner.call("close"), tab.call("close")]);
  const formatRequest = (digit) =>
    `{"method":"write","source":{"sql":"${APPEND_DIGIT}","parameters":[${digit},1]},"basedOn":[],"retry":false,` +
    `"background":false,"transactionId":"${randomUUID()}","isQueued":false,"pragmas":[]}`;
  // The first call is removed, the third was sent twice, and the last is cut off.
  const lines = [formatRequest(1), formatRequest(2), "", formatRequest(3).replace("{", '{"isResent":true,'), formatRequest(4).slice(0, 50)];
  await tab.page.evaluate(async (text) => {
    let directory = await navigator.storage.getDirectory();
    for (const name of ["lazypage", encodeURIComponent('["old-log","old-log"]')]) directory = await directory.getDirectoryHandle(name);
    await directory.removeEntry("started-writes");
    await new Blob([text]).stream().pipeTo(await (await directory.getFileHandle("waiting-writes")).createWritable());
  }, lines.join("\n"));
  await tab.openReplica();
  await tab.call("sync");
  assert.deepEqual(runSql("old-log", LIST_COUNTS), [[1, 23]]);
});
