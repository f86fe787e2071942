// No call blocks the event loop, and the reads that run on it equal those that run on threads.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import test from "node:test";
import { NonUtf8Text } from "lazypage";
import { Proxy, createVolume, openTestReplica, readRows, runSql, waitUntil } from "./support.js";

/** Resolves to whether `promise` settles before the event loop's next turn, which only a read on the loop does. */
async function isSettledAtOnce(promise) {
  let isSettled = false;
  promise.then(() => (isSettled = true), () => (isSettled = true));
  for (let count = 0; count < 10; count += 1) await undefined;
  return isSettled;
}

/** Repeats `query` until it has run on the event loop, and resolves to that result. */
async function runInline(query) {
  let result;
  await waitUntil(async () => {
    const reply = query();
    const isInline = await isSettledAtOnce(reply);
    result = await reply;
    return isInline;
  });
  return result;
}

function* generateValues() {
  yield* [null, true, false, 0, -0, 0.5, 1e300, Infinity, -Infinity, 5e-324, "", "a\0b", "é😀", new Uint8Array(), Buffer.from("pooled")];
  for (const limit of [2n ** 31n, 2n ** 53n, 2n ** 63n - 2n]) for (const sign of [1n, -1n]) for (const offset of [-1n, 0n, 1n]) yield* [sign * limit + offset, Number(sign * limit + offset)];
  yield -(2n ** 63n);
  for (let index = 0; index < 50; index += 1) {
    const bytes = createHash("sha256").update(String(index)).digest();
    yield* [bytes.readDoubleLE(0) || 0, bytes.readBigInt64LE(8), bytes.toString("latin1"), bytes.subarray(index % 32)];
  }
}

test("a read on the event loop equals the same read on a thread", async (context) => {
  const replica = await openTestReplica(context, "jobs");
  const sql = "SELECT :value AS value, typeof(:value), quote(:value), id FROM job WHERE id < 2";
  const describeResult = (result) => ({ ...result, readToken: typeof result.readToken });
  await replica.query(sql, [0]);
  for (const value of generateValues()) {
    // A script always runs on a thread.
    const expected = describeResult(await replica.query({ statements: [{ sql, parameters: [value] }] }));
    for (const parameters of [[value], { value }]) assert.deepEqual(describeResult(await runInline(() => replica.query(sql, parameters))), expected);
  }
  const { rows, readToken } = await runInline(() => replica.query("SELECT id FROM job WHERE id = 1", [], { readToken: false }));
  assert.deepEqual([rows, readToken], [[[1]], null]);
  for (const value of [NaN, undefined, 2n ** 63n, "\ud800", new Date(), new Map(), [1], new Float32Array(1)]) {
    await assert.rejects(replica.query(sql, [value]), { kind: "InvalidArgument" });
  }
  assert.deepEqual(await readRows(replica, "SELECT CAST(x'ff' AS TEXT)"), [[new NonUtf8Text(Uint8Array.of(255))]]);
  await assert.rejects(replica.query("DELETE FROM job"), { kind: "PermissionDenied" });
  await assert.rejects(replica.query("SELECT missing FROM job"), { kind: "SqlError" });
});

test("a read on the event loop sees the replica's writes, and its token protects an edit", async (context) => {
  createVolume("own-writes", "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)");
  const replica = await openTestReplica(context, "own-writes");
  const readCounter = () => replica.query("SELECT value FROM counter");
  for (let value = 1; value <= 60; value += 1) {
    const method = value % 4 === 0 ? "queue" : "execute";
    await replica[method]("UPDATE counter SET value = value + 1", [], { mode: ["checked", "script"][value % 2] });
    assert.deepEqual((await readCounter()).rows, [[value]]);
  }
  const { rows, readToken, includedWriteCount } = await runInline(readCounter);
  assert.deepEqual([rows, includedWriteCount > 0], [[[60]], true]);
  await replica.sync();
  runSql("own-writes", "UPDATE counter SET value = 100");
  await replica.sync();
  await assert.rejects(replica.execute("UPDATE counter SET value = 61", [], { basedOn: readToken }), { kind: "Conflict" });
});

test("long reads, and long series of short ones, give the event loop its turns", async (context) => {
  const replica = await openTestReplica(context, "jobs");
  const series = (count) => `WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < ${count})`;
  const longReads = [
    [`${series(1e6)} SELECT count(*) FROM series`, [1e6]],
    ["SELECT length(hex(randomblob(20000000)))", [4e7]],
    ["SELECT length(printf('%.*c', 20000000, 'x'))", [2e7]],
    [`${series(500)} SELECT n, '${"00".repeat(1000)}' FROM series`, [1, "00".repeat(1000)]],
    [`SELECT '${"a".repeat(4000)}' LIKE '%${"a".repeat(2000)}b'`, [0]],
    [`WITH RECURSIVE doubling(text) AS (SELECT 'a' UNION ALL SELECT text || text FROM doubling LIMIT 25) SELECT max(length(text)) FROM doubling`, [2 ** 24]],
    ["SELECT count(*) FROM job NOT INDEXED", [20_000]],
  ];
  for (const [sql, expectedRow] of longReads) {
    await runInline(() => replica.query("SELECT 1"));
    const reply = replica.query(sql);
    assert.equal(await isSettledAtOnce(reply), false, sql);
    const { rows, readToken } = await reply;
    assert.deepEqual(rows[0], expectedRow);
    assert.match(readToken, /^r/);
  }
  let hasTimerFired = false;
  setTimeout(() => (hasTimerFired = true), 20);
  for (let count = 0; !hasTimerFired; count += 1) assert.ok(count < 1e6 && (await replica.query("SELECT 1")));
});

test("calls that wait for the network delay no resident read and no queued write", async (context) => {
  const proxy = await Proxy.start(context);
  const replica = await openTestReplica(context, "jobs", { configFile: proxy.configFile, timeoutMs: 600_000 });
  const readJob = (id) => readRows(replica, "SELECT id, status FROM job WHERE id = ?", [id]);
  await readJob(0);
  proxy.stall();
  const ids = Array.from({ length: 100 }, (_, index) => 150 * index + 1000);
  const stalledCalls = [Promise.all(ids.map(readJob)), ...Array.from({ length: 30 }, () => replica.sync())];
  assert.deepEqual(await readJob(0), [[0, "scheduled"]]);
  assert.deepEqual((await replica.query({ statements: ["SELECT count(*) FROM job WHERE id = 0"] })).rows, [[1]]);
  assert.equal((await replica.queue("UPDATE job SET status = 'queued' WHERE id = 0")).changedRowCount, 1);
  assert.deepEqual(await readJob(0), [[0, "queued"]]);
  assert.equal((await replica.getStatus()).queuedWriteCount, 1);
  proxy.resume();
  const [rows] = await Promise.all(stalledCalls);
  assert.deepEqual(rows, ids.map((id) => [[id, "scheduled"]]));
  await replica.execute("UPDATE job SET status = 'scheduled' WHERE id = 0", [], { mode: "checked" });
});
