// Opening, closing, tokens, the order of writes, and transactions.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import test from "node:test";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { migrate } from "drizzle-orm/sqlite-proxy/migrator";
import { connectRemote, openReplica } from "lazypage";
import { drizzle } from "lazypage/drizzle";
import { readClusterConfig, runLazypage } from "../../browser/example/serve.js";
import { Proxy, createToken, createVolume, openTestReplica, readRows, runSql, waitUntil } from "./support.js";

const SCHEMA = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0); CREATE TABLE log (entry UNIQUE)";
const listNumbers = (count) => Array.from({ length: count }, (_, index) => index + 1);

async function incrementCounter(transaction) {
  const [[value]] = (await transaction.query("SELECT value FROM counter")).rows;
  await transaction.execute("UPDATE counter SET value = ?", [value + 1]);
  await transaction.execute("INSERT INTO log VALUES (?)", [value + 1]);
  return value + 1;
}

test("invalid options are refused, and a directory has one replica at a time", async (context) => {
  const options = { volume: "jobs", directory: "exclusive" };
  for (const invalid of [{ name: "tab" }, { directory: 7 }, { token: undefined }, { endpoints: ["127.0.0.1:1"] }, { timeoutMs: -1 }, { pragmas: { page_size: 512 } }]) {
    await assert.rejects(openReplica({ ...options, ...invalid }), { kind: "InvalidArgument" }, Object.keys(invalid)[0]);
  }
  await assert.rejects(openReplica({ ...options, configFile: "missing.toml" }), { kind: "Io" });
  const replica = await openReplica(options);
  await assert.rejects(openReplica(options), { kind: "ReplicaLocked" });
  await replica.close();
  await assert.rejects(replica.query("SELECT 1"), { kind: "Unavailable" });
  assert.equal((await new Promise((onError) => replica.watch("SELECT 1", [], assert.fail, { onError }))).kind, "Unavailable");
  const reopened = await openTestReplica(context, "jobs", { ...options, ...(await readClusterConfig()), token: createToken("jobs") });
  assert.deepEqual(await readRows(reopened, "SELECT technician_id FROM job WHERE id = 7"), [[7]]);
});

test("a process or a worker thread ends without closing its replica, but not during a call", async () => {
  const createProgram = (directory) => `
    const { openReplica } = await import(${JSON.stringify(import.meta.resolve("lazypage"))});
    const replica = await openReplica({ volume: "jobs", directory: "${directory}" });
    replica.query("SELECT count(*) FROM job WHERE technician_id = 7").then(({ rows }) => (process.exitCode = rows[0][0]));`;
  await assert.rejects(promisify(execFile)(process.execPath, ["--input-type=module", "--eval", createProgram("child")]), { code: 8 });
  const worker = new Worker(new URL(`data:text/javascript,${encodeURIComponent(createProgram("worker"))}`));
  assert.deepEqual(await once(worker, "exit"), [8]);
});

test("writes commit in the order of their calls, and one that fails affects no other", async (context) => {
  createVolume("order", `${SCHEMA}; CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY); INSERT INTO lazypage_sequential_table VALUES ('log')`);
  const replica = await openTestReplica(context, "order");
  await replica.sync();
  const startWrite = (entry) => replica.execute("INSERT INTO log VALUES (?)", [entry], entry % 2 ? { mode: "script" } : { mode: "checked", retry: true });
  const outcomes = await Promise.all(listNumbers(200).flatMap((entry) => [startWrite(entry), ...(entry % 25 ? [] : [startWrite(1).catch((error) => error.kind)])]));
  assert.deepEqual(outcomes.filter((outcome) => outcome.changedRowCount !== 1), Array(8).fill("SqlError"));
  assert.deepEqual(runSql("order", "SELECT entry FROM log ORDER BY rowid").flat(), listNumbers(200));
  for (const mode of ["strict", "checked", "script"]) {
    await replica.sync();
    assert.equal((await replica.execute("UPDATE log SET entry = -entry WHERE rowid <= 3", [], { mode })).changedRowCount, 3);
  }
});

test("contended transactions on a slow link are each applied once", async (context) => {
  for (const mode of ["strict", "checked"]) {
    const volume = `node-contended-${mode}`;
    createVolume(volume, SCHEMA);
    const { configFile } = await Proxy.start(context, 40);
    const replicas = [await openTestReplica(context, volume, { configFile }), await openTestReplica(context, volume)];
    const values = await Promise.all(replicas.flatMap((replica) => listNumbers(15).map(() => replica.transaction(incrementCounter, { mode }))));
    assert.deepEqual(values.sort((left, right) => left - right), listNumbers(30));
    assert.deepEqual(runSql(volume, "SELECT value, (SELECT count(*) FROM log) FROM counter"), [[30, 30]]);
  }
});

test("a stalled callback blocks no other write, cannot write through its replica, and an offline transaction is queued", async (context) => {
  createVolume("node-stalled", SCHEMA);
  const replica = await openTestReplica(context, "node-stalled");
  let reportStall;
  const otherValue = new Promise((resolve) => (reportStall = resolve)).then(() => replica.transaction(incrementCounter));
  const value = await replica.transaction(async (transaction) => {
    const ownValue = await incrementCounter(transaction);
    const outerWrites = [replica.execute("DELETE FROM log"), replica.queue("DELETE FROM log"), replica.transaction(incrementCounter)];
    await Promise.all(outerWrites.map((write) => assert.rejects(write, { kind: "InvalidArgument" })));
    reportStall();
    await otherValue;
    return ownValue;
  });
  assert.deepEqual([await otherValue, value], [1, 2]);
  await replica.setOffline(true);
  assert.equal(await replica.transaction(incrementCounter), 3);
  runSql("node-stalled", "UPDATE counter SET value = 10");
  await replica.setOffline(false);
  assert.deepEqual((await replica.sync()).conflicts.map(({ error }) => error), ["Conflict"]);
  assert.deepEqual(runSql("node-stalled", "SELECT count(*) FROM log"), [[2]]);
});

test("closing fails the waiting calls, and only those with isQueued are applied later", async (context) => {
  createVolume("closing", SCHEMA);
  const proxy = await Proxy.start(context);
  const replica = await openTestReplica(context, "closing", { directory: "closing", configFile: proxy.configFile, timeoutMs: 600_000 });
  await replica.sync();
  proxy.stall();
  const errors = listNumbers(100).map((entry) => replica.execute("INSERT INTO log VALUES (?)", [entry], { mode: "script" }).catch((error) => error));
  await waitUntil(async () => (await replica.getStatus()).queuedWriteCount >= 10);
  await replica.close();
  const outcomes = await Promise.all(errors);
  assert.deepEqual(new Set(outcomes.map(({ kind }) => kind)), new Set(["Unavailable"]));
  await (await openTestReplica(context, "closing", { directory: "closing" })).sync();
  assert.deepEqual(runSql("closing", "SELECT entry FROM log ORDER BY entry").flat(), listNumbers(100).filter((entry) => outcomes[entry - 1].isQueued));
});

test("an expired token is refreshed once for all calls", async (context) => {
  const token = createToken("jobs", "--expires", "1s");
  const cause = new Error("no session");
  const failing = await openTestReplica(context, "jobs", { token, refreshToken: () => Promise.reject(cause) });
  let error;
  await waitUntil(() => failing.sync().then(() => false, (failure) => (error = failure)));
  assert.deepEqual([error.kind, error.cause], ["TokenExpired", cause]);
  let refreshCount = 0;
  const replica = await openTestReplica(context, "jobs", { token, refreshToken: () => (refreshCount++, createToken("jobs")) });
  await Promise.all(listNumbers(5).map(() => replica.sync()));
  assert.equal(refreshCount, 1);
});

test("a subscription follows other devices, uploads queued writes and reports the status", async (context) => {
  createVolume("following", SCHEMA);
  const replica = await openTestReplica(context, "following");
  let status;
  replica.addEventListener("change", ({ detail }) => (status = detail));
  replica.subscribe();
  await waitUntil(() => status?.lsn === 1);
  runSql("following", "UPDATE counter SET value = 5");
  await waitUntil(() => status.lsn === 2);
  await replica.queue("UPDATE counter SET value = value + 1");
  await waitUntil(() => status.lsn === 3 && status.queuedWriteCount === 0);
  assert.deepEqual(runSql("following", "SELECT value FROM counter"), [[6]]);
});

test("a watch keeps its process alive until it is closed", async () => {
  const program = `
    const { openReplica } = await import(${JSON.stringify(import.meta.resolve("lazypage"))});
    const replica = await openReplica({ volume: "jobs", directory: "watching" });
    const watch = replica.watch("SELECT id FROM job WHERE id = 9", [], ({ rows }) => (watch.close(), (process.exitCode = rows[0][0])));`;
  await assert.rejects(promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program]), { code: 9 });
});

test("deleting a replica releases its leases, and drops no write unless told to", async (context) => {
  runLazypage("volume", "create", "node-deleted");
  const replica = await openTestReplica(context, "node-deleted", { directory: "deleted" });
  await replica.execute(SCHEMA);
  await replica.sync();
  await replica.queue("UPDATE counter SET value = 1");
  await assert.rejects(replica.delete(), { kind: "InvalidArgument" });
  assert.deepEqual(await readRows(replica, "SELECT value FROM counter"), [[1]]);
  const countLeases = () => runLazypage("lease", "list", "node-deleted").leases.length;
  assert.notEqual(countLeases(), 0);
  await replica.delete({ discardWrites: true });
  assert.deepEqual([countLeases(), existsSync("deleted")], [0, false]);
  assert.deepEqual(runSql("node-deleted", "SELECT value FROM counter"), [[0]]);
});

test("SQL without a replica takes no lease, checks read tokens, and applies an id once", async (context) => {
  runLazypage("volume", "create", "node-remote");
  const remote = await connectRemote({ volume: "node-remote" });
  context.after(() => remote.close());
  await remote.execute(SCHEMA);
  const { readToken } = await remote.query("SELECT value FROM counter");
  const [increment, transactionId] = ["UPDATE counter SET value = value + ?", crypto.randomUUID()];
  const results = await Promise.all(listNumbers(100).map((index) => remote.execute(increment, [1], index > 97 ? { transactionId } : {})));
  assert.deepEqual(new Set(results.map(({ changedRowCount }) => changedRowCount)), new Set([1]));
  await assert.rejects(remote.execute(increment, [1], { basedOn: readToken }), { kind: "Conflict" });
  assert.deepEqual(await readRows(remote, "SELECT value, :blob FROM counter", { blob: Uint8Array.of(7) }), [[98, Uint8Array.of(7)]]);
  assert.deepEqual(runLazypage("lease", "list", "node-remote").leases, []);
  await remote.close();
  await assert.rejects(remote.query("SELECT 1"), { kind: "Unavailable" });
});

test("Drizzle's migration files rebuild a parent table, and run once", async (context) => {
  createVolume("migrated", "CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)");
  const rebuild = [
    "PRAGMA foreign_keys=OFF", "CREATE TABLE __new_parent (id INTEGER PRIMARY KEY, name TEXT)", "INSERT INTO __new_parent (id) SELECT id FROM parent",
    "DROP TABLE parent", "ALTER TABLE __new_parent RENAME TO parent", "PRAGMA foreign_keys=ON",
  ];
  mkdirSync("migrations/meta", { recursive: true });
  writeFileSync("migrations/meta/_journal.json", JSON.stringify({ entries: [{ when: 1, tag: "rebuild" }] }));
  writeFileSync("migrations/rebuild.sql", rebuild.join(";--> statement-breakpoint\n"));
  const replica = await openTestReplica(context, "migrated");
  const runStatements = async (statements) => statements.length > 0 && replica.execute({ statements });
  for (let count = 0; count < 2; count += 1) await migrate(drizzle(replica), runStatements, { migrationsFolder: "migrations" });
  assert.deepEqual(runSql("migrated", "SELECT id, name, (SELECT count(*) FROM __drizzle_migrations) FROM parent JOIN child USING (id)"), [[1, null, 1]]);
});

test("a terminated worker thread frees its directory, although its sync is waiting", async (context) => {
  const proxy = await Proxy.start(context);
  proxy.stall();
  const program = `
    const { openReplica } = await import(${JSON.stringify(import.meta.resolve("lazypage"))});
    const replica = await openReplica({ volume: "jobs", directory: "terminated", configFile: "${proxy.configFile}", timeoutMs: 3_600_000 });
    replica.subscribe();
    replica.sync();
    await replica.getStatus();
    (await import("node:worker_threads")).parentPort.postMessage("waiting");`;
  const worker = new Worker(new URL(`data:text/javascript,${encodeURIComponent(program)}`));
  await once(worker, "message");
  await worker.terminate();
  await waitUntil(() => openTestReplica(context, "jobs", { directory: "terminated" }).catch((error) => assert.equal(error.kind, "ReplicaLocked")));
});
