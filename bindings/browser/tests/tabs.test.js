// Several tabs on one replica, and the manual's example.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import test from "node:test";
import { Browser, createVolume, runLazypage, runSql, waitUntil } from "./support.js";

const LOG = "CREATE TABLE log (entry); CREATE TABLE counter (value); INSERT INTO counter VALUES (0)";
const APPEND = "INSERT INTO log VALUES (:entry); UPDATE counter SET value = value + 1";
const MODES = ["strict", "checked", "script"];

/** Asserts that each of `entries` is applied, and that no entry is applied twice or in part. */
function assertLog(volume, entries) {
  const logged = runSql(volume, "SELECT entry FROM log").flat();
  assert.equal(new Set(logged).size, logged.length);
  assert.deepEqual(entries.filter((entry) => !logged.includes(entry)), []);
  assert.deepEqual(runSql(volume, "SELECT * FROM counter, pragma_integrity_check"), [[logged.length, "ok"]]);
}

test("three tabs write while the owner reloads, and lose nothing", async (context) => {
  createVolume("tabs", LOG);
  const browser = await Browser.start(context);
  const tabs = [await browser.openTab("tabs"), await browser.openTab("tabs"), await browser.openTab("tabs")];
  const entries = [];
  const writeEntries = async (tab, prefix) => {
    for (let index = 0; index < 20; index += 1) {
      await tab.call("execute", APPEND, { entry: `${prefix}-${index}` }, { mode: MODES[index % 3] });
      entries.push(`${prefix}-${index}`);
      if (tab === tabs[0] && index % 5 === 0) await tab.page.reload().then(() => tab.openReplica());
    }
  };
  await Promise.all(tabs.map(writeEntries));
  assertLog("tabs", entries);

  // The offline switch and the outbox pass to the next owner.
  await tabs[0].call("setOffline", true);
  await tabs[1].call("execute", APPEND, { entry: "queued" });
  await Promise.all([tabs[1].page.close(), tabs[2].call("close")]);
  const { isOffline, queuedWriteCount } = await tabs[0].call("getStatus");
  assert.deepEqual([isOffline, queuedWriteCount], [true, 1]);
  await tabs[0].call("setOffline", false);
  await tabs[0].call("sync");
  assertLog("tabs", [...entries, "queued"]);
});

test("another tab continues when the owner closes or freezes in mid-transaction, 50 times", async (context) => {
  createVolume("takeover", LOG);
  const browser = await Browser.start(context);
  const slowAppend = `${APPEND}; WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT :count) SELECT count(*) FROM n`;
  const [entries, durations] = [[], []];
  let owner = await browser.openTab("takeover");
  for (let round = 0; round < 50; round += 1) {
    const successor = await browser.openTab("takeover");
    const options = { mode: MODES[round % 3] };
    // The durations vary, so that the owner stops before, during and after its commits.
    owner.call("execute", slowAppend, { entry: `owner-${round}`, count: round * 2000 }, options).catch(() => {});
    const write = successor.call("execute", slowAppend, { entry: `successor-${round}`, count: round * 2000 }, options);
    await successor.page.evaluate((delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs)), round % 25);
    const stoppedAt = performance.now();
    if (round % 2) await owner.page.close();
    else await owner.freezePage();
    await write;
    while ((await successor.page.evaluate(() => navigator.locks.query())).pending.length > 0) {
      assert.ok(performance.now() - stoppedAt < 60_000, "the owner has kept its lock");
    }
    await successor.call("sync");
    durations.push(Math.round(performance.now() - stoppedAt));
    await owner.page.close();
    entries.push(`successor-${round}`);
    owner = successor;
  }
  context.diagnostic(`milliseconds until the successor has synced: ${durations.sort((a, b) => a - b)}`);
  assertLog("takeover", entries);
});

test("a committed write whose reply was lost with its owner is never seen twice", async (context) => {
  createVolume("resent", LOG);
  const browser = await Browser.start(context);
  browser.scriptPrefixes["/js/owner.js"] = `{
    const { postMessage } = BroadcastChannel.prototype;
    BroadcastChannel.prototype.postMessage = function (message) {
      if (!message.result?.includes('"status":"committed"')) postMessage.call(this, message);
    };
  }`;
  const owner = await browser.openRelayedTab("resent");
  browser.scriptPrefixes = {};
  const tab = await browser.openRelayedTab("resent");
  const readCounter = (options) => tab.call("query", "SELECT value FROM counter, pragma_integrity_check", [], options);
  await readCounter();
  const write = tab.call("execute", APPEND, { entry: "once" }, { mode: "checked" });
  await waitUntil(() => tab.call("sync").then(async () => (await readCounter({ confirmedOnly: true })).rows[0][0] === 1));

  browser.setNetwork("stalled");
  await owner.page.close();
  await browser.waitForStalledRequest();
  assert.deepEqual((await readCounter()).rows, [[1]]);
  browser.setNetwork("working");
  assert.equal((await write).status, "committed");
  assertLog("resent", ["once"]);
});

test("the manual's example runs", async (context) => {
  const manual = await readFile(new URL("../../../docs/reference/browser.md", import.meta.url), "utf8");
  const source = manual.match(/^```js\n(.*?)^```/ms)[1].replace('"lazypage"', "ORIGIN");
  const browser = await Browser.start(context);
  const { page, options } = await browser.openTab("jobs", { name: "other" });
  const declarations = `const { endpoints, token } = ${JSON.stringify(options)};`;
  const module = declarations + source.replace("ORIGIN", JSON.stringify(`${browser.origin}/js/index.js`));
  await page.evaluate(async (module) => {
    await import(URL.createObjectURL(new Blob([module], { type: "text/javascript" })));
  }, module);
  assert.deepEqual(runSql("jobs", "SELECT status FROM job WHERE id = 42"), [["done"]]);
});

test("deleting a replica closes its tabs, and leaves no file and no lease", async (context) => {
  createVolume("deleted", "CREATE TABLE note (body)");
  const browser = await Browser.start(context);
  const [owner, tab] = [await browser.openTab("deleted"), await browser.openTab("deleted")];
  await owner.page.evaluate(() => new Promise((resolve) => replica.watch("SELECT body FROM note", [], resolve)));
  await tab.call("setOffline", true);
  await tab.call("queue", "INSERT INTO note VALUES ('unsent')");
  await assert.rejects(tab.call("delete"), { kind: "InvalidArgument" });
  await tab.call("setOffline", false);
  await waitUntil(async () => (await tab.call("getStatus")).queuedWriteCount === 0);
  const countLeases = () => runLazypage("lease", "list", "deleted").leases.length;
  const leaseCount = countLeases();
  await tab.call("delete");
  for (const each of [owner, tab]) await assert.rejects(each.call("getStatus"), { kind: "Unavailable" });
  assert.ok(countLeases() < leaseCount);
  const directoryNames = await tab.page.evaluate(async () => Array.fromAsync((await (await navigator.storage.getDirectory()).getDirectoryHandle("lazypage")).keys()));
  assert.deepEqual(directoryNames, []);

  await owner.openReplica();
  await owner.call("queue", "INSERT INTO note VALUES ('discarded')", [], { mode: "script" });
  await owner.call("delete", { discardWrites: true });
  await owner.openReplica();
  assert.deepEqual([await owner.call("listOutbox"), await owner.readRows("SELECT body FROM note")], [[], [["unsent"]]]);
});
