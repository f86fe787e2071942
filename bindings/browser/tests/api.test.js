// The scenario that every client passes, and what is particular to the JavaScript API.

import assert from "node:assert/strict";
import net from "node:net";
import test from "node:test";
import { setTimeout } from "node:timers/promises";
import { Browser, createToken, createVolume, endpoints, runLazypage, runSql } from "./support.js";

const LIST_JOBS = "SELECT id, status FROM job WHERE technician_id = ? ORDER BY id";
const READ_STATUS = "SELECT status FROM job WHERE id = ?";
const SET_STATUS = "UPDATE job SET status = ? WHERE id = ?";
const COUNTER = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)";
const INCREMENT = "UPDATE counter SET value = value + 1";

test("conformance scenario", async (context) => {
  const volume = "conformance";
  const setStatus = (status, id) => runSql(volume, `UPDATE job SET status = '${status}' WHERE id = ${id}`);
  const browser = await Browser.start(context);
  let tablet = await browser.openTab(volume);

  // Lazy read
  await tablet.call("sync");
  const jobs = await tablet.call("query", LIST_JOBS, [7]);
  assert.deepEqual(jobs.rows, Array.from({ length: 8 }, (_, index) => [7 + 2500 * index, "scheduled"]));
  assert.ok(jobs.pagesFetched > 0 && jobs.pagesFetched < 30);
  assert.equal(jobs.roundTrips, 1);
  assert.equal((await tablet.call("query", LIST_JOBS, [7])).pagesFetched, 0);

  // Stale refusal
  setStatus("urgent", 7);
  await assert.rejects(tablet.call("execute", SET_STATUS, ["started", 7]), { kind: "StaleSnapshot" });
  assert.deepEqual(await tablet.call("listOutbox"), []);

  // Pinned query
  await tablet.call("pinQuery", "other jobs", LIST_JOBS, [900]);
  setStatus("urgent", 900);
  await tablet.call("sync");
  await tablet.call("setOffline", true);
  assert.deepEqual((await tablet.readRows(LIST_JOBS, 900))[0], [900, "urgent"]);
  await assert.rejects(tablet.readRows(READ_STATUS, 1700), { kind: "NotResident" });

  // Offline write across a restart
  const queued = await tablet.call("execute", SET_STATUS, ["done", 2507]);
  assert.equal(queued.status, "queued");
  await browser.restart();
  tablet = await browser.openTab(volume, { offline: true });
  assert.deepEqual(await tablet.readRows(READ_STATUS, 2507), [["done"]]);
  await tablet.call("setOffline", false);
  setStatus("urgent", 1700);
  assert.deepEqual((await tablet.call("sync")).committed.map((write) => write.transactionId), [queued.transactionId]);
  assert.deepEqual(runSql(volume, "SELECT status FROM job WHERE id = 2507"), [["done"]]);

  // Read token
  const screen = await tablet.call("query", READ_STATUS, [5007]);
  setStatus("cancelled", 5007);
  await tablet.call("sync");
  for (const mode of ["strict", "checked", "script"]) {
    await assert.rejects(tablet.call("execute", SET_STATUS, ["done", 5007], { mode, basedOn: screen.readToken }), { kind: "Conflict" });
  }

  // Conflict
  await tablet.call("setOffline", true);
  await tablet.call("execute", SET_STATUS, ["done", 7507]);
  setStatus("cancelled", 7507);
  await tablet.call("setOffline", false);
  const [refused] = (await tablet.call("sync")).conflicts;
  assert.deepEqual([refused.state, refused.error, refused.statements], ["refused", "Conflict", [SET_STATUS]]);
  assert.ok(refused.conflict.found.rows[0].includes("cancelled"));
  await tablet.call("discardWrite", refused.transactionId);
  assert.deepEqual(await tablet.readRows(READ_STATUS, 7507), [["cancelled"]]);

  // Reset
  setStatus("cancelled", 1200);
  const { lsn } = await tablet.call("sync");
  setStatus("urgent", 1200);
  for (const lease of runLazypage("lease", "list", volume).leases) runLazypage("lease", "revoke", volume, lease.lease_id);
  while (!runLazypage("page", "read", volume, 0, "--snapshot", lsn).error) runLazypage("gc", volume);
  await assert.rejects(tablet.readRows(READ_STATUS, 1200), { kind: "SnapshotExpired" });
  await tablet.call("sync");
  assert.deepEqual(await tablet.readRows(READ_STATUS, 1200), [["urgent"]]);
  assert.equal((await tablet.call("query", LIST_JOBS, [900])).pagesFetched, 0);
});

test("values round-trip exactly, and mistakes are refused", async (context) => {
  createVolume("values", "CREATE TABLE item (value)");
  const tab = await (await Browser.start(context)).openTab("values");
  const values = [null, -7, 0.1 + 0.2, -Infinity, 2n ** 63n - 1n, "a\0é😀", new Uint8Array([0, 255]), ""];
  for (const value of values) await tab.call("execute", "INSERT INTO item VALUES (:value)", { value }, { mode: "checked" });
  assert.deepEqual((await tab.readRows("SELECT value FROM item")).flat(), values);
  const script = { statements: [{ sql: "SELECT count(*) FROM item", bind: ["count"] }, "INSERT INTO item VALUES (:count + :step) RETURNING value"], parameters: { step: 2 } };
  assert.deepEqual((await tab.call("execute", script, [], { mode: "script" })).rows, [[10]]);

  for (const value of [undefined, NaN, new Date(), 2n ** 63n, {}]) {
    await assert.rejects(tab.readRows("SELECT ?", value), { kind: "InvalidArgument" });
  }
  await assert.rejects(tab.call("execute", "DELETE FROM item", [], { basedon: "x" }), { kind: "InvalidArgument" });
  await assert.rejects(tab.call("execute", "DELETE FROM item", [], { basedOn: undefined }), { kind: "InvalidArgument" });
  await assert.rejects(tab.readRows("DELETE FROM item"), { kind: "PermissionDenied" });
  await assert.rejects(tab.readRows("SELEKT"), { kind: "SqlError" });
});

test("without persistent storage, an offline write needs the opt-in", async (context) => {
  createVolume("evictable", COUNTER);
  const tab = await (await Browser.start(context)).openTab("evictable", { allowEvictableOutbox: false });
  assert.equal(await tab.page.evaluate(() => navigator.storage.persisted()), false);
  assert.equal((await tab.call("execute", INCREMENT)).status, "committed");
  await tab.call("setOffline", true);
  await assert.rejects(tab.call("execute", INCREMENT), { kind: "StorageNotPersistent" });
  assert.deepEqual(await tab.readRows("SELECT value FROM counter"), [[1]]);
});

test("an expired token is refreshed within the call", async (context) => {
  createVolume("expiry", COUNTER);
  const tab = await (await Browser.start(context)).openTab("expiry");
  await tab.call("sync");
  const token = createToken("expiry", "--expires", "1s");
  await tab.page.evaluate(([token, freshToken]) => {
    replica.setToken(token);
    const getFreshToken = () => {
      globalThis.wasRefreshed = true;
      return freshToken;
    };
    Object.defineProperty(globalThis, "freshToken", { get: getFreshToken });
  }, [token, createToken("expiry")]);
  let commitCount = 0;
  while (!(await tab.page.evaluate(() => globalThis.wasRefreshed))) {
    assert.equal((await tab.call("execute", INCREMENT)).status, "committed");
    commitCount += 1;
    await setTimeout(200);
  }
  assert.deepEqual(runSql("expiry", "SELECT value FROM counter"), [[commitCount]]);
});

test("calls time out in a partition, and the outbox drains after it", async (context) => {
  createVolume("partition", COUNTER);
  let dropsReplies = false;
  const [host, port] = endpoints[0].split(":");
  const proxy = net.createServer((client) => {
    const node = net.connect(port, host).on("data", (bytes) => dropsReplies || client.write(bytes));
    client.pipe(node).on("error", () => client.destroy());
    client.on("error", () => node.destroy());
    proxy.once("heal", () => client.destroy());
  });
  await new Promise((resolve) => proxy.listen(0, "127.0.0.1", resolve));
  context.after(() => proxy.close());
  const options = { endpoints: [`127.0.0.1:${proxy.address().port}`], timeoutMs: 15_000 };
  const tab = await (await Browser.start(context)).openTab("partition", options);
  await tab.readRows("SELECT value FROM counter");

  dropsReplies = true;
  const error = await tab.call("execute", INCREMENT, [], { mode: "checked" }).then(assert.fail, (error) => error);
  assert.equal(error.kind, "Unavailable");
  assert.deepEqual((await tab.call("listOutbox")).map((write) => write.transactionId), [error.transactionId]);
  dropsReplies = false;
  proxy.emit("heal");
  assert.equal((await tab.call("sync")).committed.length, 1);
  assert.deepEqual(runSql("partition", "SELECT value FROM counter"), [[1]]);
});

test("a cold scan of 200 MB grows the module's memory", async (context) => {
  createVolume("large", `CREATE TABLE item (text);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 50000)
    INSERT INTO item SELECT printf('%03900d', n) FROM series`);
  const tab = await (await Browser.start(context)).openTab("large");
  const scan = "PRAGMA cache_size = -400000; SELECT count(*), sum(text + 0) FROM item";
  assert.deepEqual(await tab.readRows(scan), [[50_000, 1_250_025_000]]);
  await tab.call("setOffline", true);
  assert.deepEqual(await tab.readRows("PRAGMA integrity_check"), [["ok"]]);
});

test("text that is not UTF-8 and ids near 2^53 are never altered", async (context) => {
  createVolume("exact", "CREATE TABLE item (id INTEGER PRIMARY KEY, value); INSERT INTO item VALUES (9007199254740991, CAST(x'ff41' AS TEXT))");
  const tab = await (await Browser.start(context)).openTab("exact");
  const copied = await tab.page.evaluate(async () => {
    const [[id, text]] = (await replica.query("SELECT * FROM item")).rows;
    const { lastInsertRowid } = await replica.execute("INSERT INTO item VALUES (? + 2, ?)", [id, text], { mode: "checked" });
    return [id, text.constructor.name, [...text.bytes], lastInsertRowid];
  });
  assert.deepEqual(copied, [2 ** 53 - 1, "NonUtf8Text", [255, 65], 2n ** 53n + 1n]);
  assert.deepEqual(await tab.readRows("SELECT typeof(value), hex(value) FROM item WHERE id = ?", copied[3]), [["text", "FF41"]]);
  assert.equal(await tab.page.evaluate(() => replica.query("SELECT ?", ["\ud800"]).catch((error) => error.kind)), "InvalidArgument");
});

test("settings apply in every mode, or are refused", async (context) => {
  createVolume("settings", `CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (0), (1), (2), (3); INSERT INTO child SELECT id FROM parent`);
  const browser = await Browser.start(context);
  const [tab, otherTab] = [await browser.openTab("settings", { pragmas: { foreign_keys: false } }), await browser.openTab("settings")];
  for (const [id, mode] of ["strict", "checked", "script"].entries()) await tab.call("execute", "DELETE FROM parent WHERE id = ?", [id], { mode });
  await otherTab.call("execute", "DELETE FROM parent");
  assert.deepEqual(runSql("settings", "SELECT id FROM child"), [[0], [1], [2]]);
  for (const sql of ["PRAGMA foreign_keys = OFF", "CREATE TEMP TABLE draft (value)"]) {
    await assert.rejects(otherTab.call("execute", sql), { kind: "SqlError" });
  }
  await assert.rejects(browser.openTab("settings", { pragmas: { foreign_key: false } }), /not a connection setting/);
});

test("the server evaluates 'localtime' in the browser's time zone", async (context) => {
  createVolume("zone", "CREATE TABLE visit (time)");
  const tab = await (await Browser.start(context, "zone", { timezoneId: "America/New_York" })).openTab("zone");
  for (const mode of ["strict", "checked", "script"]) {
    await tab.call("execute", "INSERT INTO visit VALUES (time('2026-01-15 12:00', 'localtime')), (time('2026-07-15 12:00', 'localtime'))", [], { mode });
  }
  assert.deepEqual(runSql("zone", "SELECT time, count(*) FROM visit GROUP BY time"), [["07:00:00", 3], ["08:00:00", 3]]);
});

test("a volume's required user_version stops an old application", async (context) => {
  createVolume("version", `${COUNTER}; PRAGMA user_version = 5`);
  runLazypage("volume", "require-user-version", "version", 5);
  const browser = await Browser.start(context);
  const [oldTab, newTab] = [await browser.openTab("version", { userVersion: 4 }), await browser.openTab("version", { userVersion: 5 })];
  for (const mode of ["strict", "checked", "script"]) {
    await assert.rejects(oldTab.call("execute", INCREMENT, [], { mode }), { kind: "SchemaOutdated" });
    await newTab.call("execute", INCREMENT, [], { mode });
  }
  assert.deepEqual(runSql("version", "SELECT value FROM counter"), [[3]]);
});
