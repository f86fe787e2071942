// Runs the statements of an ORM on a replica, an edit or a transaction.
//
// Invariant: rows or a row count that are not known are never reported as none.

import { LazypageError } from "../encoding.js";

/** As in SQLite's autocommit mode, a single statement cannot conflict unless it has read tokens. */
export const DEFAULT_MODE = "checked";

/** It may miss a query, which `execute` then runs. It never accepts a write. */
const isQuery = (sql) => /^\s*select\b/i.test(sql) || (/^\s*with\b/i.test(sql) && !/\b(insert|update|delete|replace)\b/i.test(sql));

/** Resolves to the result of `sql`. Outside a transaction, a write commits in `mode`. */
export async function runStatement(source, sql, parameters, mode) {
  // An edit takes its tokens nevertheless.
  if (isQuery(sql)) return source.query(sql, parameters, { readToken: false });
  const result = await source.execute(sql, parameters, { mode, retry: true });
  if (result.changedRowCount !== null && !result.isTruncated) return result;
  const { status, transactionId } = result;
  const message = `the write is ${status}, but this device does not know its result`;
  throw new LazypageError({ error: "ResultUnknown", message, transactionId, mayBeApplied: true, ...(status === "queued" && { isQueued: true }) });
}
