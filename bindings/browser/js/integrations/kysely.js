// `lazypage/kysely`. `kysely.d.ts` documents it.

import { CompiledQuery, Kysely, SqliteAdapter, SqliteIntrospector, SqliteQueryCompiler } from "kysely";
import { LazypageError } from "../encoding.js";
import { RESERVE, SYNC_WITHOUT_REPORT } from "../internal.js";
import { DEFAULT_MODE, runStatement } from "./statements.js";

const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;
/** The adapter sends these through the `Migrator`'s connection, to which it has no other access. */
const [LOCK_SQL, UNLOCK_SQL] = ["-- lazypage: acquire the migration lock", "-- lazypage: release the migration lock"];
const MAX_MIGRATOR_ATTEMPT_COUNT = 10;

/** Any number of connections run at once. A transaction changes only the `target` of its own. */
class Connection {
  /** While a transaction is open: resolves when it has committed, and ends its callback. */
  #outcome;
  #callbackEnd;
  /** Whether it holds the migration lock, which is a transaction under a reservation. */
  #isMigrating = false;
  /** Whether that transaction is open although Kysely has begun none, as with `disableTransactions`. */
  #hasImplicitTransaction = false;
  /** Whether another commit has come before that of a transaction under the migration lock. */
  #hasMigrationConflict = false;
  /** False after a commit, and after a preemption, whose cause may be the migration's own write outside this connection. */
  #isRepeatable = true;

  constructor(source, options) {
    this.source = this.target = source;
    this.options = options;
  }

  get mayRepeatMigration() {
    return this.#hasMigrationConflict && this.#isRepeatable;
  }

  async executeQuery({ sql, parameters }) {
    if (sql === LOCK_SQL || sql === UNLOCK_SQL) {
      this.#isMigrating = sql === LOCK_SQL;
      await this.#commitImplicitTransaction();
      return { rows: [] };
    }
    if (this.#isMigrating && /^\s*vacuum\b/i.test(sql)) {
      await this.#commitImplicitTransaction();
    } else if (this.#isMigrating && this.target === this.source) {
      await this.beginTransaction();
      this.#hasImplicitTransaction = true;
    }
    const { columns, rows, changedRowCount, lastInsertRowid } = await runStatement(this.target, sql, parameters, this.options).catch((error) => {
      if (error.kind === "StaleSnapshot") this.#isRepeatable = false;
      throw error;
    });
    return {
      rows: rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]]))),
      numAffectedRows: changedRowCount === undefined ? undefined : BigInt(changedRowCount),
      insertId: changedRowCount && lastInsertRowid !== undefined ? BigInt(lastInsertRowid) : undefined,
    };
  }

  async *streamQuery(query) {
    yield await this.executeQuery(query);
  }

  async #commitImplicitTransaction() {
    if (!this.#hasImplicitTransaction) return;
    this.#hasImplicitTransaction = false;
    await this.commitTransaction();
  }

  /** Kysely keeps the callback to itself, so this transaction has one attempt. */
  beginTransaction() {
    if (this.#hasImplicitTransaction) return this.target.execute("BEGIN");
    return new Promise((resolveBegin, rejectBegin) => {
      const isMigration = this.#isMigrating;
      let hasRun = false;
      const runAttempt = (transaction) => {
        this.#hasMigrationConflict = hasRun && isMigration;
        if (hasRun) throw new LazypageError({ error: "Conflict", message: "another commit has come first; run the transaction again" });
        [hasRun, this.target] = [true, transaction];
        resolveBegin(undefined);
        return new Promise((resolve, reject) => (this.#callbackEnd = { resolve, reject }));
      };
      const runTransaction = async () => {
        for (;;) {
          try {
            return await this.source.transaction(runAttempt, { mode: this.options.mode, [RESERVE]: isMigration });
          } catch (error) {
            if (!isMigration || hasRun || error.kind !== "Unavailable" || !this.source[SYNC_WITHOUT_REPORT]) throw error;
            // Another migrator may renew its reservation for longer than the timeout. That delays no sync, so this fails only without the servers.
            await this.source[SYNC_WITHOUT_REPORT]();
          }
        }
      };
      this.#outcome = runTransaction().finally(() => (this.target = this.source));
      this.#outcome.catch(rejectBegin);
    });
  }

  async commitTransaction() {
    if (this.#hasImplicitTransaction) return this.target.execute("COMMIT");
    this.#callbackEnd.resolve();
    await this.#outcome;
    this.#isRepeatable = false;
  }

  async rollbackTransaction() {
    if (this.#hasImplicitTransaction) return this.target.execute("ROLLBACK");
    this.#callbackEnd.reject(new Error("the transaction was rolled back"));
    await this.#outcome.catch(() => {});
  }
}

const createDriver = (source, options) => ({
  async init() {},
  async destroy() {},
  acquireConnection: async () => new Connection(source, options),
  async releaseConnection() {},
  beginTransaction: (connection) => connection.beginTransaction(),
  commitTransaction: (connection) => connection.commitTransaction(),
  rollbackTransaction: (connection) => connection.rollbackTransaction(),
  savepoint: (connection, name) => connection.executeQuery(CompiledQuery.raw(`SAVEPOINT ${quoteName(name)}`)),
  rollbackToSavepoint: (connection, name) => connection.executeQuery(CompiledQuery.raw(`ROLLBACK TO ${quoteName(name)}`)),
  releaseSavepoint: (connection, name) => connection.executeQuery(CompiledQuery.raw(`RELEASE ${quoteName(name)}`)),
});

/** The migrations of two devices cannot both commit, because each is one transaction. The lock makes them take turns. */
const createAdapter = () =>
  Object.create(new SqliteAdapter(), {
    supportsTransactionalDdl: { value: true },
    supportsMultipleConnections: { value: true },
    acquireMigrationLock: { value: (database) => database.executeQuery(CompiledQuery.raw(LOCK_SQL)) },
    releaseMigrationLock: { value: (database) => database.executeQuery(CompiledQuery.raw(UNLOCK_SQL)) },
  });

/**
 * Runs `callback` on a connection of `builder`. If that is the `Migrator`'s callback, and its reservation has expired so that
 * another commit has come first, it runs again. It then skips the migrations that another instance has applied.
 */
async function runOnConnection(builder, callback, options) {
  for (let attemptCount = 1; ; attemptCount += 1) {
    /** @type {any} */
    let connection;
    try {
      return await builder.execute(async (database) => {
        connection = await database.getExecutor().provideConnection(async (provided) => provided);
        return callback(database);
      }, options);
    } catch (error) {
      if (!connection?.mayRepeatMigration || attemptCount === MAX_MIGRATOR_ATTEMPT_COUNT) throw error;
    }
  }
}

export class LazypageDialect {
  constructor(source, { mode = DEFAULT_MODE, retry = undefined } = {}) {
    this.createDriver = () => createDriver(source, { mode, retry });
    this.createQueryCompiler = () => new SqliteQueryCompiler();
    this.createAdapter = createAdapter;
    this.createIntrospector = (database) => new SqliteIntrospector(database);
  }
}

export function kysely(source, { mode = DEFAULT_MODE, retry = undefined, ...config } = {}) {
  const createDatabase = (target) => new Kysely({ ...config, dialect: new LazypageDialect(target, { mode, retry }) });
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
  const database = createDatabase(source);
  const connectionBuilder = database.connection();
  const repeatingBuilder = { execute: (callback, options) => runOnConnection(connectionBuilder, callback, options) };
  return Object.assign(database, { transaction: () => builder, connection: () => repeatingBuilder });
}
