// Which single writes of an ORM may run again, and the migrators on several instances.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import test from "node:test";
import { setTimeout } from "node:timers/promises";
import { migrate } from "drizzle-orm/sqlite-proxy/migrator";
import { Kysely, Migrator, sql as kyselySql } from "kysely";
import { drizzle } from "lazypage/drizzle";
import { LazypageDialect, kysely } from "lazypage/kysely";
import { analyzeRepeatableWrite } from "../../browser/js/integrations/repeatable-writes.js";
import { runLazypage } from "../../browser/tests/support.js";
import { Proxy, createVolume, openTestReplica, runSql } from "./support.js";

const RELATIVE_ASSIGNMENTS = ['"a" = "t"."a" + ?', "a = a - 1", "[a] = (a + :step)", "`a` = a || 'x, b = 1'", "a = a + (1 + 2)", "a = a + -1", 'a = a + excluded."a"', "a = a + 1.5"];
const ABSOLUTE_ASSIGNMENTS = [
  "a = ?", "a = b + 1", "a = other.a + 1", "a = a + 1 AND 0", "a = 'a' || 'x'", "a = coalesce(a, 1)", "(a, b) = (a + 1, 2)", "a = (a + 1) * (0)", "a = a * 0",
  "a = 1 /* a = a + 1 */", "a = a + 1 IS NOT DISTINCT FROM b", "a = excluded.a",
];

test("a write may run again only if each assignment is relative to its own column", () => {
  const assignments = [...RELATIVE_ASSIGNMENTS, ...ABSOLUTE_ASSIGNMENTS];
  for (const prefix of ['update "t" set', "UPDATE OR IGNORE main.t SET", "insert into t (a) values (?) on conflict (id) do update set"]) {
    for (const pair of assignments.flatMap((first) => assignments.map((second) => [first, second]))) {
      const sql = `${prefix} ${pair.join(", ")} where id = ? returning a, b`;
      assert.deepEqual(analyzeRepeatableWrite(sql), pair.every((each) => RELATIVE_ASSIGNMENTS.includes(each)) ? { table: "t" } : undefined, sql);
    }
  }
  const overwritingWrites = [
    "DELETE FROM t", "REPLACE INTO t VALUES (1)", "INSERT OR REPLACE INTO t VALUES (1)", "UPDATE OR REPLACE t SET a = a + 1", "DROP TABLE t",
    "INSERT INTO t VALUES (1); DELETE FROM t", "WITH s AS (SELECT 1) UPDATE t SET a = 1", "CREATE TABLE u (a); DELETE FROM t",
  ];
  for (const sql of overwritingWrites) assert.equal(analyzeRepeatableWrite(sql), undefined, sql);
});

/** Returns a new directory with the first `count` migrations. Migration `n` appends the digit `n`. */
function writeMigrations(count) {
  const directory = `migrations-${crypto.randomUUID()}`;
  const entries = Array.from({ length: count }, (_, index) => ({ when: index + 1, tag: `migration_${index + 1}` }));
  mkdirSync(`${directory}/meta`, { recursive: true });
  writeFileSync(`${directory}/meta/_journal.json`, JSON.stringify({ entries }));
  const formatMigration = (digit) => `-- Custom SQL migration file, put your code below! --\nUPDATE history SET digits = digits || '${digit}';`;
  for (const { when, tag } of entries) writeFileSync(`${directory}/${tag}.sql`, formatMigration(when));
  return directory;
}

for (const mode of [undefined, "strict", "checked", "script"]) {
  test(`instances of several releases apply each Drizzle migration once, in mode ${mode}`, async (context) => {
    const volume = `migrators-${mode}`;
    createVolume(volume, "CREATE TABLE history (digits TEXT); INSERT INTO history VALUES ('')");
    const replicas = await Promise.all([0, 1, 2].map(() => openTestReplica(context, volume)));
    replicas[0].subscribe();
    const runMigrator = (replica, count) => {
      const runStatements = async (statements) => { if (statements.length > 0) await replica.execute({ statements }, [], { mode }); };
      return migrate(drizzle(replica), runStatements, { migrationsFolder: writeMigrations(count) });
    };
    for (const counts of [[1, 1, 1], [2, 3, 3], [5, 4, 3], [6, 7, 8], [9, 9, 9]]) {
      await Promise.all([...replicas, replicas[2]].map((replica, index) => runMigrator(replica, counts[index % 3])));
    }
    assert.deepEqual(runSql(volume, "SELECT digits, (SELECT count(*) FROM __drizzle_migrations) FROM history"), [["123456789", 9]]);
  });
}

test("Kysely's migrator waits for a renewed reservation beyond its timeout, and needs no server if nothing is pending", async (context) => {
  createVolume("renewed-migration", "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)");
  const [proxy, timeoutMs] = [await Proxy.start(context), 5000];
  const replica = await openTestReplica(context, "renewed-migration");
  const waitingReplica = await openTestReplica(context, "renewed-migration", { configFile: proxy.configFile, timeoutMs });
  const migrations = {};
  const runMigrator = (source) => new Migrator({ db: kysely(source), provider: { getMigrations: async () => migrations } }).migrateToLatest();
  for (const source of [replica, waitingReplica]) assert.deepEqual(await runMigrator(source), { results: [] });
  let waitingRun;
  const up = async (migration) => {
    await kyselySql`UPDATE counter SET value = value + 1`.execute(migration);
    if (waitingRun) return;
    waitingRun = runMigrator(waitingReplica);
    for (const endTime = performance.now() + timeoutMs + 1000; performance.now() < endTime; await setTimeout(100)) await kyselySql`SELECT 1`.execute(migration);
  };
  migrations[0] = { up };
  const outcomes = [await runMigrator(replica), await waitingRun];
  assert.deepEqual(outcomes.map(({ error }) => error?.message), [undefined, undefined]);
  assert.deepEqual([outcomes.flatMap(({ results }) => results).length, runSql("renewed-migration", "SELECT value FROM counter")], [1, [[1]]]);
  proxy.stall();
  assert.deepEqual(await runMigrator(waitingReplica), { results: [] });
  proxy.resume();
});

test("Kysely's migrator needs only read access if nothing is pending", async (context) => {
  createVolume("read-only-migration", "CREATE TABLE counter (value)");
  const provider = { getMigrations: async () => ({ 0: { up: async () => {} } }) };
  await new Migrator({ db: kysely(await openTestReplica(context, "read-only-migration")), provider }).migrateToLatest();
  const replica = await openTestReplica(context, "read-only-migration", { token: runLazypage("token", "create", "--volume", "read-only-migration", "--access", "read").token });
  for (const db of [kysely(replica), new Kysely({ dialect: new LazypageDialect(replica) })]) {
    assert.deepEqual(await new Migrator({ db, provider }).migrateToLatest(), { results: [] });
  }
});
