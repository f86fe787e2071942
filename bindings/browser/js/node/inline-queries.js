// Runs short reads of resident pages on the event loop. `bindings/node/src/inline_query.rs` is the other half.
//
// A change of threads costs several times as much as such a read. The addon gives up on a read that is
// long or has to wait, and this module limits how long the reads together hold the event loop.

import { performance } from "node:perf_hooks";
import { setImmediate } from "node:timers/promises";

/** After reads have taken this long in all, the event loop gets a turn. */
const MAX_UNINTERRUPTED_MS = 2;
/** SQL whose attempt has taken this long and failed runs only on threads, for `SLOW_SQL_EXPIRY_MS`. */
const MIN_SLOW_ATTEMPT_MS = 0.2;
const SLOW_SQL_EXPIRY_MS = 1000;

/** The state of the event loop, which all replicas share. */
let uninterruptedMs = 0;
let nextTurn;
const slowSql = new Set();

function createResult(readToken, lsn, includedWriteCount, missingWriteCount, assumedWriteCount, columnCount, ...values) {
  const rows = [];
  for (let start = columnCount; start < values.length; start += columnCount) rows.push(values.slice(start, start + columnCount));
  const columns = values.slice(0, columnCount);
  return { columns, rows, readToken, lsn, includedWriteCount, missingWriteCount, assumedWriteCount, pagesFetched: 0, bytesDown: 0, bytesUp: 0, roundTrips: 0 };
}

/** The addon would replace an unpaired surrogate, where a call on a thread refuses it. */
const isValidText = (value) => typeof value === "string" && value.isWellFormed();

function isPlainValue(value) {
  const type = typeof value;
  return type === "number" || type === "bigint" || type === "boolean" || value === null || value instanceof Uint8Array || isValidText(value);
}

function rememberSlowSql(sql) {
  if (slowSql.size === 0) setTimeout(() => slowSql.clear(), SLOW_SQL_EXPIRY_MS).unref();
  slowSql.add(sql);
}

/** Returns the result of a query or a promise of it. Returns `undefined` if the query must run on a thread. */
export function tryInlineQuery(native, sql, parameters, confirmedOnly, needsReadToken, isIsolated) {
  if (nextTurn || !isValidText(sql) || typeof confirmedOnly !== "boolean" || slowSql.has(sql)) return undefined;
  const isPositional = Array.isArray(parameters);
  if (!isPositional && Object.getPrototypeOf(parameters) !== Object.prototype) return undefined;
  const values = isPositional ? parameters : Object.values(parameters);
  for (const value of values) if (!isPlainValue(value)) return undefined;
  const startMs = performance.now();
  const result = native.tryQuery(sql, values, isPositional ? null : Object.keys(parameters), confirmedOnly, needsReadToken, isIsolated, createResult);
  const elapsedMs = performance.now() - startMs;
  if (!result && elapsedMs > MIN_SLOW_ATTEMPT_MS) rememberSlowSql(sql);
  uninterruptedMs += elapsedMs;
  if (uninterruptedMs < MAX_UNINTERRUPTED_MS) return result ?? undefined;
  nextTurn = setImmediate().then(() => void ([uninterruptedMs, nextTurn] = [0, undefined]));
  return result ? nextTurn.then(() => result) : undefined;
}
