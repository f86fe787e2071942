// `lazypage/drizzle`. `drizzle.d.ts` documents it.

import { SQLiteProxyTransaction, SQLiteRemoteSession, drizzle as createRemoteDatabase } from "drizzle-orm/sqlite-proxy";
import { DEFAULT_MODE, runStatement } from "./statements.js";

export function drizzle(source, { mode = DEFAULT_MODE, retry = undefined, ...config } = {}) {
  const createClient = (target) => async (sql, parameters, method) => {
    const result = await runStatement(target, sql, parameters, { mode, retry });
    return method === "get" ? { rows: result.rows[0] } : result;
  };
  const runBatch = (statements) =>
    source.transaction(async (transaction) => {
      const [runClient, results] = [createClient(transaction), []];
      for (const { sql, params, method } of statements) results.push(await runClient(sql, params, method));
      return results;
    }, { mode });
  const database = createRemoteDatabase(createClient(source), runBatch, config);
  // Drizzle's own transaction would send BEGIN and COMMIT as separate calls, and could not run again.
  const { session, dialect } = /** @type {any} */ (database);
  session.transaction = (callback) =>
    source.transaction((transaction) => {
      const attemptSession = new SQLiteRemoteSession(createClient(transaction), dialect, session.schema, undefined, session);
      return callback(new SQLiteProxyTransaction("async", dialect, attemptSession, session.schema));
    }, { mode });
  // The client has selected the row already.
  session.extractRawGetValueFromBatchResult = ({ rows }) => rows;
  return database;
}
