// Applies the script of Drizzle's proxy migrator, which the application passes to `replica.execute`.
//
// The migrator reads the last applied migration in one call, and the script is written in another.
// Invariant: a script commits only if none of its migrations is recorded on the snapshot of that commit.

import { SYNC_WITHOUT_REPORT } from "./internal.js";

/** The migrator ends each migration with this statement. */
const RECORD_PATTERN = /^INSERT INTO (`[^`]+`) \("hash", "created_at"\) VALUES\('[0-9a-f]+', '(\d+)'\)$/;

const matchRecord = (statement) => (typeof statement === "string" ? RECORD_PATTERN.exec(statement) : null);

/** Returns the migrations of `script`, or `undefined` if it is not a script of the migrator. */
export function parseMigrations(script) {
  const table = Array.isArray(script?.statements) && matchRecord(script.statements.at(-1))?.[1];
  if (!table) return undefined;
  const [migrations, statements] = [[], []];
  for (const statement of script.statements) {
    statements.push(statement);
    const [, recordTable, createdAt] = matchRecord(statement) ?? [];
    if (recordTable === table) migrations.push({ createdAt: Number(createdAt), statements: statements.splice(0) });
  }
  return { script, table, migrations };
}

/** Returns the script of `migrations`. It gets `Conflict`, in every mode, if one of them or a later one is recorded. */
function buildGuardedScript(script, table, migrations) {
  const firstCreatedAt = Math.min(...migrations.map(({ createdAt }) => createdAt));
  const guard = { sql: `SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM ${table} WHERE created_at >= ${firstCreatedAt})`, bind: ["is_migration_pending"] };
  return { ...script, statements: [guard, ...migrations.flatMap(({ statements }) => statements)] };
}

/** Resolves to the result of `runWrite(script, options)` for the migrations that no other instance has applied. */
export async function applyMigrations(replica, { script, table, migrations }, options, runWrite) {
  const lastSql = `SELECT max(created_at) FROM ${table}`;
  try {
    return await runWrite(buildGuardedScript(script, table, migrations), options);
  } catch (error) {
    if (error.kind !== "Conflict" || error.mayBeApplied) throw error;
    if (options.retry) await replica[SYNC_WITHOUT_REPORT]().catch(() => {});
    const [[lastCreatedAt]] = (await replica.query(lastSql)).rows;
    const remaining = migrations.filter(({ createdAt }) => createdAt > Number(lastCreatedAt ?? -1));
    if (remaining.length === migrations.length) throw error;
    // The supplied id belongs to the refused script.
    const nextOptions = { ...options, transactionId: undefined };
    return remaining.length === 0 ? runWrite(lastSql, nextOptions) : applyMigrations(replica, { script, table, migrations: remaining }, nextOptions, runWrite);
  }
}
