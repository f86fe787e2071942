// Watches across tabs and tokens. `bindings/node/tests/watch-scenarios.js` covers what both environments share.

import assert from "node:assert/strict";
import test from "node:test";
import { Browser, createToken, createVolume, runSql, waitUntil } from "./support.js";

const SCHEMA = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)";

const startWatch = (tab) => tab.page.evaluate(() => void replica.watch("SELECT value FROM counter", [], ({ rows }) => (globalThis.value = rows[0][0])));
const waitForValue = (tab, expected) => waitUntil(async () => (await tab.page.evaluate(() => globalThis.value)) === expected);

async function changeValue(volume, value, ...tabs) {
  runSql(volume, `UPDATE counter SET value = ${value}`);
  for (const tab of tabs) await waitForValue(tab, value);
}

test("a watch outlives its owner and the freezing of its tab", async (context) => {
  createVolume("watched", SCHEMA);
  const browser = await Browser.start(context);
  const [owner, successor, tab] = [await browser.openTab("watched"), await browser.openTab("watched"), await browser.openTab("watched")];
  for (const each of [owner, successor, tab]) await startWatch(each);
  await changeValue("watched", 1, owner, successor, tab);
  await owner.crashPage();
  await changeValue("watched", 2, successor, tab);
  await tab.freezePage();
  await changeValue("watched", 3, successor);
  await tab.resumePage();
  await waitForValue(tab, 3);
  await changeValue("watched", 4, successor, tab);
  await successor.call("close");
  await changeValue("watched", 5, tab);
});

test("a watch refreshes an expired token", async (context) => {
  createVolume("watched-token", SCHEMA);
  const tab = await (await Browser.start(context)).openTab("watched-token", { token: createToken("watched-token", "--expires", "1s") });
  await waitUntil(() => tab.call("sync").then(() => false, (error) => error.kind === "TokenExpired"));
  await tab.page.evaluate((token) => (globalThis.freshToken = token), createToken("watched-token"));
  await startWatch(tab);
  await changeValue("watched-token", 1, tab);
  assert.equal((await tab.call("getStatus")).lsn, 2);
});
