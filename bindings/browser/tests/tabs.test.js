// Several tabs on one replica, and the example page.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import test from "node:test";
import { Browser, createVolume, runSql } from "./support.js";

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

test("the example works offline, and shows queued writes and conflicts", async (context) => {
  const browser = await Browser.start(context);
  const page = await browser.context.newPage();
  const waitForText = (selector, text) => page.locator(selector).filter({ hasText: text }).waitFor();
  const saveScreenshot = async (name) => {
    const directory = process.env.LAZYPAGE_SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: `${directory}/${name}.png`, fullPage: true });
  };
  await page.setViewportSize({ width: 820, height: 600 });
  await page.goto(browser.origin);
  await waitForText("#pages", /^\d\d of 15\d\d$/);
  await page.evaluate(() => navigator.serviceWorker.ready);
  await page.locator("#offline").check();
  await page.locator("#status-7").selectOption("on site");
  await waitForText("#queued", "1");
  await page.locator("#status-2507").selectOption("done");
  await waitForText("#queued", "2");

  const { port } = browser.server.address();
  browser.server.close().closeAllConnections();
  await page.reload();
  await waitForText("#message", "Unavailable: no answer");
  assert.equal(await page.locator("#status-2507").inputValue(), "done");
  await saveScreenshot("offline");

  runSql("jobs", "UPDATE job SET status = 'cancelled' WHERE id = 2507");
  browser.server.listen(port, "127.0.0.1");
  await page.locator("#sync").click();
  await waitForText("#outbox", 'Someone else set it to "cancelled"');
  await waitForText("#conflicts", "1");
  await saveScreenshot("conflict");
  await page.getByText("Overwrite").click();
  await waitForText("#lsn", "4");
  assert.deepEqual(runSql("jobs", "SELECT status FROM job WHERE id IN (7, 2507)"), [["on site"], ["done"]]);
});

test("the manual's example runs", async (context) => {
  const manual = await readFile(new URL("../../../docs/browser.md", import.meta.url), "utf8");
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
