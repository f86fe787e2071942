// Times resident reads beside better-sqlite3, in alternating blocks. It prints the CPU time of the whole process.
//
// Usage: with-cluster node timings.js BETTER_SQLITE3_DIRECTORY
// Run `bindings/node/build` first, and install the package in `bindings/node/node_modules`.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { openReplica } from "lazypage";
import { runLazypage } from "../../browser/example/serve.js";

const Database = createRequire(import.meta.url)(process.argv[2]);
const [BLOCK_COUNT, TECHNICIAN_COUNT] = [9, 100];
/** The name, the SQL and the reads in a block. Each parameter is below `TECHNICIAN_COUNT`. */
const READS = [
  ["1 row", "SELECT id, status, note FROM job WHERE id = ?", 20_000],
  ["8 rows", "SELECT id, status, note FROM job WHERE technician_id = ?", 10_000],
  ["100 rows", "SELECT id, status, note FROM job WHERE id >= ? LIMIT 100", 2000],
  ["5,000 rows", "SELECT id, status, note FROM job WHERE id >= ? LIMIT 5000", 20],
  ["scan of 20,000", "SELECT count(*), sum(length(note)) FROM job WHERE id >= ?", 20],
];

async function measureCpuUs(readCount, runBlock) {
  const start = process.cpuUsage();
  await runBlock();
  const { user, system } = process.cpuUsage(start);
  return (user + system) / readCount;
}

const replica = await openReplica({ volume: "jobs", directory: "timings" });
const databases = ["delete", "wal"].map((journalMode) => {
  runLazypage("export", "jobs", `${journalMode}.db`);
  const database = new Database(`${journalMode}.db`);
  database.pragma(`journal_mode = ${journalMode}`);
  return database;
});
console.log("median µs of CPU time per read: lazypage; without a read token; better-sqlite3 with arrays; with objects; in WAL mode with arrays");
for (const [name, sql, readCount] of READS) {
  const statements = [databases[0].prepare(sql).raw(), databases[0].prepare(sql), databases[1].prepare(sql).raw()];
  for (let key = 0; key < TECHNICIAN_COUNT; key += 1) assert.deepEqual((await replica.query(sql, [key])).rows, statements[0].all(key));
  const blocks = [
    ...[{}, { readToken: false }].map((options) => async () => {
      for (let index = 0; index < readCount; index += 1) await replica.query(sql, [index % TECHNICIAN_COUNT], options);
    }),
    ...statements.map((statement) => () => {
      for (let index = 0; index < readCount; index += 1) statement.all(index % TECHNICIAN_COUNT);
    }),
  ];
  const samples = blocks.map(() => []);
  for (let count = 0; count < BLOCK_COUNT; count += 1) {
    for (const [index, runBlock] of blocks.entries()) samples[index].push(await measureCpuUs(readCount, runBlock));
  }
  const medians = samples.map((values) => values.sort((left, right) => left - right)[BLOCK_COUNT >> 1]);
  console.log(name.padEnd(16), medians.map((median) => median.toFixed(1).padStart(9)).join(""));
}
await replica.close();
