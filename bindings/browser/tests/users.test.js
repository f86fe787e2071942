// Several users of one browser profile, whose replicas have the same name.

import assert from "node:assert/strict";
import test from "node:test";
import { Browser, createToken, createVolume, runLazypage, runSql } from "./support.js";

test("a replica passes to another user only without an open tab and without a write", async (context) => {
  createVolume("users", "CREATE TABLE note (body)");
  const browser = await Browser.start(context);
  const createUserToken = (device, ...flags) => runLazypage("token", "create", "--volume", "users", "--device", device, "--access", "submit", ...flags).token;
  const [token, widerToken, otherToken] = [createUserToken("first", "--allow-insert", "note"), createUserToken("first"), createToken("users", "--device", "second")];
  const checkRefusals = async () => {
    for (const refusedToken of [widerToken, otherToken]) await assert.rejects(browser.openTab("users", { token: refusedToken }), /ReplicaLocked/);
  };
  const tab = await browser.openTab("users", { token });
  await tab.readRows("SELECT * FROM note");
  await checkRefusals();
  await assert.rejects(tab.page.evaluate((token) => replica.setToken(token), otherToken), /InvalidArgument/);
  await tab.call("queue", "INSERT INTO note VALUES ('queued')");
  await tab.call("close");
  await checkRefusals();
  assert.deepEqual(runSql("users", "SELECT * FROM note"), []);

  // `setToken` changes the rights of one device.
  await tab.openReplica();
  await tab.page.evaluate((token) => replica.setToken(token), widerToken);
  const widerTab = await browser.openTab("users", { token: widerToken });
  await widerTab.call("sync");
  await Promise.all([tab.call("close"), widerTab.call("close")]);
  await (await browser.openTab("users", { token: otherToken })).call("execute", "INSERT INTO note VALUES ('second')");
  assert.deepEqual(runLazypage("volume", "log", "users").commits.map(({ device }) => device).filter((device) => device !== "admin").sort(), ["first", "second"]);
});
