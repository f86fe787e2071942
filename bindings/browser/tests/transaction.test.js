// `replica.transaction`: contention, rollback, and tabs that stall or close.

import assert from "node:assert/strict";
import test from "node:test";
import { Browser, createVolume, runSql, waitUntil } from "./support.js";

const SCHEMA = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0); CREATE TABLE log (entry)";
const READ_STATE = "SELECT value, (SELECT count(*) FROM log) FROM counter";

/** Opens a tab with the global `incrementCounter`. While `isPausing` is set, that waits for `resume()` before it commits. */
async function openTab(browser, volume, options = {}) {
  const tab = await browser.openTab(volume, options);
  await tab.page.evaluate(() => {
    globalThis.runCount = 0;
    globalThis.incrementCounter = async (transaction) => {
      globalThis.runCount += 1;
      const [[value]] = (await transaction.query("SELECT value FROM counter")).rows;
      const { changedRowCount } = await transaction.execute("UPDATE counter SET value = :value", { value: value + 1 });
      await transaction.execute("INSERT INTO log VALUES (?)", [value + changedRowCount]);
      if (globalThis.isPausing) await new Promise((resolve) => (globalThis.resume = resolve));
      return value + changedRowCount;
    };
  });
  return tab;
}

/** Resolves to the result of the transaction, or to the kind of its error. */
const runIncrement = (tab, options = {}) =>
  tab.page.evaluate((options) => replica.transaction(globalThis.incrementCounter, options).catch((error) => error.kind), options);

/** Starts a transaction, and returns a function that lets it commit and resolves to its result. */
async function startPausedIncrement(tab) {
  await tab.page.evaluate(() => (globalThis.isPausing = true));
  const result = runIncrement(tab).catch(() => "closed");
  await tab.page.waitForFunction(() => globalThis.resume);
  return async () => {
    await tab.page.evaluate(() => ((globalThis.isPausing = false), globalThis.resume()));
    return result;
  };
}

test("contended increments of two replicas and three tabs are each applied once", async (context) => {
  const browser = await Browser.start(context);
  for (const mode of ["strict", "checked"]) {
    const volume = `contended-${mode}`;
    createVolume(volume, SCHEMA);
    const tabs = [await openTab(browser, volume), await openTab(browser, volume), await openTab(browser, volume, { name: "other" })];
    const values = await Promise.all(tabs.flatMap((tab) => Array.from({ length: 6 }, () => runIncrement(tab, { mode }))));
    assert.deepEqual(values.sort((left, right) => left - right), Array.from({ length: 18 }, (_, index) => index + 1));
    assert.deepEqual(runSql(volume, READ_STATE), [[18, 18]]);
    for (const tab of tabs) assert.deepEqual(await tab.call("listOutbox"), []);
  }
});

test("an exception, a read token and a queued write cause no rerun", async (context) => {
  createVolume("final", SCHEMA);
  const tab = await openTab(await Browser.start(context), "final");
  const messages = await tab.page.evaluate(async () => {
    let endedTransaction;
    const failure = replica.transaction(async (transaction) => {
      await globalThis.incrementCounter((endedTransaction = transaction));
      throw new Error("rolled back");
    });
    const getMessage = (promise) => promise.catch((error) => error.message);
    return [await getMessage(failure), await getMessage(endedTransaction.execute("DELETE FROM counter"))];
  });
  assert.deepEqual(messages, ["rolled back", "InvalidArgument: the transaction has ended"]);

  const { readToken } = await tab.call("query", READ_STATE);
  runSql("final", "UPDATE counter SET value = 10");
  assert.equal(await runIncrement(tab, { basedOn: readToken, mode: "checked" }), "Conflict");

  await tab.call("sync");
  await tab.call("query", READ_STATE);
  await tab.call("setOffline", true);
  assert.equal(await runIncrement(tab), 11);
  runSql("final", "UPDATE counter SET value = 20");
  await tab.call("setOffline", false);
  assert.equal((await tab.call("sync")).conflicts.length, 1);
  assert.equal(await tab.page.evaluate(() => globalThis.runCount), 3);
  assert.deepEqual(runSql("final", READ_STATE), [[20, 0]]);
});

test("a stalled or closed tab blocks no other, and a transaction outlives its owner", async (context) => {
  createVolume("stalled", SCHEMA);
  const browser = await Browser.start(context);
  const owner = await openTab(browser, "stalled");
  const [tab, closingTab] = [await openTab(browser, "stalled"), await openTab(browser, "stalled")];

  let finishIncrement = await startPausedIncrement(tab);
  await owner.call("execute", "UPDATE counter SET value = 10");
  assert.equal(await finishIncrement(), 11);

  await startPausedIncrement(closingTab);
  await closingTab.page.close();
  await tab.page.evaluate(() => delete globalThis.resume);
  finishIncrement = await startPausedIncrement(tab);
  await owner.page.close();
  assert.equal(await finishIncrement(), 12);
  assert.equal(await tab.page.evaluate(() => globalThis.runCount), 4);
  assert.deepEqual(runSql("stalled", READ_STATE), [[12, 2]]);
});

test("a commit whose owner closes is applied once", async (context) => {
  createVolume("handover", SCHEMA);
  const browser = await Browser.start(context);
  const owner = await browser.openRelayedTab("handover");
  const tab = await openTab(browser, "handover");
  await tab.call("sync");
  const finishIncrement = await startPausedIncrement(tab);
  browser.setNetwork("stalled");
  const result = finishIncrement();
  await waitUntil(async () => (await owner.call("getStatus")).queuedWriteCount === 1);
  await owner.page.close();
  assert.equal(await result, 1);
  assert.equal(await tab.page.evaluate(() => globalThis.runCount), 1);
  assert.deepEqual(runSql("handover", READ_STATE), [[1, 1]]);
});
