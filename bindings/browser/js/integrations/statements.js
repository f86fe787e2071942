// Runs the statements of an ORM on a replica, an edit or a transaction.
//
// Invariants:
// - Rows or a row count that are not known are never reported as none.
// - Without `retry`, a write never overwrites a value that differs from the one that the replica shows.
// - A second run that the application has not requested does not change what its later writes are checked against.

import { LazypageError } from "../encoding.js";
import { HIDE_RETRY, ISOLATE } from "../internal.js";
import { analyzeRepeatableWrite } from "./repeatable-writes.js";

/** In this mode, a commit to other rows or columns is no conflict. */
export const DEFAULT_MODE = "checked";

const CONFLICT_ERROR_KINDS = ["Conflict", "StaleSnapshot", "Blocked"];
/** An old snapshot can cause these errors. */
const STALE_ERROR_KINDS = [...CONFLICT_ERROR_KINDS, "SqlError"];
/** Returns no row if a table has a trigger or an ON CONFLICT REPLACE constraint, either of which can overwrite rows. */
const GUARD_SQL = `SELECT 1 WHERE NOT EXISTS (
  SELECT 1 FROM sqlite_schema WHERE tbl_name = ? COLLATE NOCASE AND (type = 'trigger' OR lower(sql) GLOB '*on*conflict*replace*'))`;
const MAX_ATTEMPT_COUNT = 10;
/** For this long after a second run has succeeded, the repeatable writes of its table start with `retry`. Their first attempts would block each other. */
const CONTENTION_DURATION_MS = 1000;

/** By source and table. */
const contentionEndTimes = new WeakMap();

/** It may miss a query, which `execute` then runs. It never accepts a write. */
const isQuery = (sql) => /^\s*select\b/i.test(sql) || (/^\s*with\b/i.test(sql) && !/\b(insert|update|delete|replace)\b/i.test(sql));

const isGuardFailure = (error) => error.conflict?.kind === "EmptyBind";

/** Runs `sql` on the latest snapshot, unless `table` fails `GUARD_SQL` there. */
async function runOnLatestSnapshot(source, sql, parameters, mode, table) {
  const guard = { sql: GUARD_SQL, parameters: [table], bind: ["is_repeatable"] };
  for (let attemptCount = 1; ; attemptCount += 1) {
    try {
      return await source.execute({ statements: [guard, { sql, parameters }] }, [], { mode, retry: true, [HIDE_RETRY]: true });
    } catch (error) {
      if (isGuardFailure(error)) contentionEndTimes.get(source).delete(table);
      // The first attempt of a concurrent call can block it.
      if (error.kind !== "Blocked" || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
  }
}

/** Commits a write that `analyzeRepeatableWrite` has accepted. After a failure that an old snapshot explains, it runs on the latest one. */
async function runRepeatableWrite(source, sql, parameters, mode, table = "") {
  if (!contentionEndTimes.has(source)) contentionEndTimes.set(source, new Map());
  const endTimes = contentionEndTimes.get(source);
  if (performance.now() < endTimes.get(table)) return runOnLatestSnapshot(source, sql, parameters, mode, table);
  try {
    return await source.execute(sql, parameters, { mode, [HIDE_RETRY]: true });
  } catch (error) {
    if (!STALE_ERROR_KINDS.includes(error.kind) || error.mayBeApplied) throw error;
    // A second run would not check the identity of its rows.
    if (error.conflict?.isReplaced) throw error;
    const result = await runOnLatestSnapshot(source, sql, parameters, mode, table).catch((failure) => Promise.reject(isGuardFailure(failure) ? error : failure));
    endTimes.set(table, performance.now() + CONTENTION_DURATION_MS);
    return result;
  }
}

/** Like `runRepeatableWrite`. The application may repeat a write whose conflict it receives. */
async function runWithHiddenRetry(source, sql, parameters, mode, table) {
  try {
    return await runRepeatableWrite(source, sql, parameters, mode, table);
  } catch (error) {
    // The replica has not counted this conflict as received. After a read, it checks the repetition against its snapshot.
    if (CONFLICT_ERROR_KINDS.includes(error.kind)) await source.query("SELECT 1", [], { readToken: false }).catch(() => {});
    throw error;
  }
}

/** Resolves to the result of `sql`. Outside a transaction, a write has the options `mode` and `retry`. */
export async function runStatement(source, sql, parameters, { mode, retry = undefined }) {
  // An edit takes its tokens nevertheless. They must include its own running save, which its next one follows.
  if (isQuery(sql)) return source.query(sql, parameters, { readToken: false, [ISOLATE]: !source.readTokens });
  // A transaction has no `queue`, and runs again only as a whole.
  const write = retry === undefined && source.queue && analyzeRepeatableWrite(sql);
  const result = await (write ? runWithHiddenRetry(source, sql, parameters, mode, write.table) : source.execute(sql, parameters, { mode, retry }));
  if (result.changedRowCount !== null && !result.isTruncated) return result;
  const { status, transactionId } = result;
  const message = `the write is ${status}, but this device does not know its result`;
  throw new LazypageError({ error: "ResultUnknown", message, transactionId, mayBeApplied: true, ...(status === "queued" && { isQueued: true }) });
}
