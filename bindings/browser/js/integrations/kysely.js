// `lazypage/kysely`. `kysely.d.ts` documents it.

import { CompiledQuery, Kysely, SqliteAdapter, SqliteIntrospector, SqliteQueryCompiler } from "kysely";
import { LazypageError } from "../encoding.js";
import { DEFAULT_MODE, runStatement } from "./statements.js";

const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;

/** Any number of connections run at once. A transaction changes only the `target` of its own. */
class Connection {
  /** While a transaction is open: resolves when it has committed, and ends its callback. */
  #outcome;
  #callbackEnd;

  constructor(source, mode) {
    this.source = this.target = source;
    this.mode = mode;
  }

  async executeQuery({ sql, parameters }) {
    const { columns, rows, changedRowCount, lastInsertRowid } = await runStatement(this.target, sql, parameters, this.mode);
    return {
      rows: rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]]))),
      numAffectedRows: changedRowCount === undefined ? undefined : BigInt(changedRowCount),
      insertId: changedRowCount && lastInsertRowid !== undefined ? BigInt(lastInsertRowid) : undefined,
    };
  }

  async *streamQuery(query) {
    yield await this.executeQuery(query);
  }

  /** Kysely keeps the callback to itself, so this transaction has one attempt. */
  beginTransaction() {
    return new Promise((resolveBegin, rejectBegin) => {
      let hasRun = false;
      const runAttempt = (transaction) => {
        if (hasRun) throw new LazypageError({ error: "Conflict", message: "another commit has come first; run the transaction again" });
        [hasRun, this.target] = [true, transaction];
        resolveBegin(undefined);
        return new Promise((resolve, reject) => (this.#callbackEnd = { resolve, reject }));
      };
      this.#outcome = this.source.transaction(runAttempt, { mode: this.mode }).finally(() => (this.target = this.source));
      this.#outcome.catch(rejectBegin);
    });
  }

  async commitTransaction() {
    this.#callbackEnd.resolve();
    await this.#outcome;
  }

  async rollbackTransaction() {
    this.#callbackEnd.reject(new Error("the transaction was rolled back"));
    await this.#outcome.catch(() => {});
  }
}

const createDriver = (source, mode) => ({
  async init() {},
  async destroy() {},
  acquireConnection: async () => new Connection(source, mode),
  async releaseConnection() {},
  beginTransaction: (connection) => connection.beginTransaction(),
  commitTransaction: (connection) => connection.commitTransaction(),
  rollbackTransaction: (connection) => connection.rollbackTransaction(),
  savepoint: (connection, name) => connection.executeQuery(CompiledQuery.raw(`SAVEPOINT ${quoteName(name)}`)),
  rollbackToSavepoint: (connection, name) => connection.executeQuery(CompiledQuery.raw(`ROLLBACK TO ${quoteName(name)}`)),
  releaseSavepoint: (connection, name) => connection.executeQuery(CompiledQuery.raw(`RELEASE ${quoteName(name)}`)),
});

/** With transactional DDL, the migrations of two devices cannot both commit, so they need no lock. */
const createAdapter = () => Object.create(new SqliteAdapter(), { supportsTransactionalDdl: { value: true }, supportsMultipleConnections: { value: true } });

export class LazypageDialect {
  constructor(source, { mode = DEFAULT_MODE } = {}) {
    this.createDriver = () => createDriver(source, mode);
    this.createQueryCompiler = () => new SqliteQueryCompiler();
    this.createAdapter = createAdapter;
    this.createIntrospector = (database) => new SqliteIntrospector(database);
  }
}

export function kysely(source, { mode = DEFAULT_MODE, ...config } = {}) {
  const createDatabase = (target) => new Kysely({ ...config, dialect: new LazypageDialect(target, { mode }) });
  const runAttempt = (transaction, callback) => {
    // Kysely's BEGIN and COMMIT only delimit the callback within the attempt.
    const attemptSource = { transaction: async (runCallback) => runCallback(transaction) };
    return createDatabase(attemptSource).transaction().execute(callback);
  };
  const builder = {
    // Every transaction is serializable, and SQLite has no access modes.
    setIsolationLevel: () => builder,
    setAccessMode: () => builder,
    execute: (callback) => source.transaction((transaction) => runAttempt(transaction, callback), { mode }),
  };
  return Object.assign(createDatabase(source), { transaction: () => builder });
}
