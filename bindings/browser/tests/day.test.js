// The offline day of bindings/conformance, conflicts, and large uploads.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import test from "node:test";
import { isDeepStrictEqual } from "node:util";
import { Browser, createToken, createVolume, runSql } from "./support.js";

const readFixture = (name) => readFileSync(new URL(`../../conformance/${name}`, import.meta.url), "utf8");

test("a technician's offline day has exactly one conflict", async (context) => {
  const day = JSON.parse(readFixture("day.json"));
  createVolume("day", `\n${readFixture("day.sql")}`);
  const browser = await Browser.start(context);
  let tablet = await browser.openTab("day");
  for (const [name, sql] of Object.entries(day.pins)) await tablet.call("pinQuery", name, sql);
  await tablet.call("sync");
  await tablet.call("setOffline", true);

  let lastId;
  const createParameter = (value) => (value === "$id" ? lastId : value?.random_bytes ? new Uint8Array(randomBytes(value.random_bytes)) : value);
  for (const [index, { sql, parameters, pin, row, based_on: query }] of day.edits.entries()) {
    if (index === 15) tablet = await browser.restart().then(() => browser.openTab("day", { offline: true }));
    const basedOn = query ? (await tablet.call("query", query)).readToken : [];
    const { status, rows } = await tablet.call("execute", sql, parameters.map(createParameter), { basedOn });
    assert.equal(status, "queued");
    lastId = rows[0]?.[0] ?? lastId;
    assert.ok((await tablet.readRows(day.pins[pin])).some((found) => isDeepStrictEqual(found, row)), `edit ${index} is not visible`);
  }
  assert.ok(Number.isSafeInteger(lastId) && lastId > 2 ** 32);
  for (const sql of day.dispatcher) runSql("day", sql);

  await tablet.call("setOffline", false);
  await tablet.call("sync");
  const conflicts = await tablet.call("listConflicts");
  const { table, key, ...column } = day.conflict;
  const flags = { isDeletedByMe: false, isDeletedByThem: false, isInsertedByThem: false, isReplaced: false };
  const expectedRow = { table, key, cause: "assigned", ...flags, columns: [column] };
  assert.deepEqual(conflicts.map((conflict) => conflict.rows), [[expectedRow]]);
  await tablet.call("resolveConflict", conflicts[0].token, "mine");
  await tablet.call("sync");

  assert.deepEqual(await tablet.call("listOutbox"), []);
  for (const [name, sql] of Object.entries(day.pins)) {
    assert.deepEqual(await tablet.readRows(sql), day.final_rows[name]);
    assert.deepEqual(runSql("day", sql), day.final_rows[name]);
  }
});

test("a resolution applies only to the value that was shown", async (context) => {
  createVolume("resolution", "CREATE TABLE part (serial_hex, hex, unit_count, PRIMARY KEY (serial_hex, hex)); INSERT INTO part VALUES (x'01', 'a', 0)");
  const tab = await (await Browser.start(context)).openTab("resolution");
  await tab.readRows("SELECT * FROM part");
  await tab.call("queue", "UPDATE part SET unit_count = 1");
  runSql("resolution", "UPDATE part SET unit_count = 2");
  await tab.call("sync");
  const [shown] = await tab.call("listConflicts");
  assert.deepEqual(shown.rows[0].key, { serial_hex: new Uint8Array([1]), hex: "a" });
  runSql("resolution", "UPDATE part SET unit_count = 3");
  await tab.call("sync");
  await assert.rejects(tab.call("resolveConflict", shown.token, "mine"), { kind: "Conflict" });
  const [current] = await tab.call("listConflicts");
  assert.deepEqual(current.rows[0].columns, [{ name: "unit_count", base: 0, mine: 1, theirs: 3 }]);
  await tab.call("resolveConflict", current.token, { unit_count: 4 });
  await tab.call("sync");
  assert.deepEqual(runSql("resolution", "SELECT unit_count FROM part"), [[4]]);
});

test("an upload reports its progress, resumes in the next tab, and lets a later write pass", async (context) => {
  createVolume("upload", "CREATE TABLE photo (image); CREATE TABLE note (body)");
  const browser = await Browser.start(context);
  // The servers keep staged chunks for each device.
  const token = createToken("upload", "--device", "tablet");
  const tab = await browser.openRelayedTab("upload", { token });
  await tab.readRows("PRAGMA integrity_check");
  const photoBytes = 5_000_000;
  await tab.call("queue", "INSERT INTO photo VALUES (?)", [new Uint8Array(randomBytes(photoBytes))], { background: true });
  await tab.call("queue", "INSERT INTO note VALUES ('after the photo')");
  await tab.page.evaluate(() => replica.addEventListener("change", ({ detail }) => (globalThis.progress = detail.uploadProgress)));
  browser.stallAfterUpload(photoBytes / 2);
  await tab.startCall("sync");
  await tab.page.waitForFunction((photoBytes) => globalThis.progress?.sentBytes > photoBytes / 5, photoBytes);
  await browser.waitForStalledRequest();
  const { sentBytes, totalBytes } = await tab.page.evaluate(() => globalThis.progress);
  assert.ok(sentBytes < photoBytes && totalBytes >= photoBytes);
  assert.deepEqual(runSql("upload", "SELECT body, (SELECT count(*) FROM photo) FROM note"), [["after the photo", 0]]);
  await tab.crashPage();

  browser.setNetwork("working");
  const { bytesUp } = await (await browser.openRelayedTab("upload", { token })).call("sync");
  assert.ok(bytesUp < 0.85 * photoBytes, `${bytesUp} bytes were sent again`);
  assert.deepEqual(runSql("upload", "SELECT length(image) FROM photo"), [[photoBytes]]);
});
