// `lazypage/kysely`. `kysely.d.ts` documents it.

import { CompiledQuery, Kysely, SqliteAdapter, SqliteIntrospector, SqliteQueryCompiler } from "kysely";
import { MigrationLock, runOnConnection } from "./kysely-migrations.js";
import { SingleAttempt } from "./kysely-transaction.js";
import { DEFAULT_MODE, runStatement } from "./statements.js";

const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;
/** The adapter sends these through the `Migrator`'s connection, to which it has no other access. */
const [LOCK_SQL, UNLOCK_SQL] = ["-- lazypage: acquire the migration lock", "-- lazypage: release the migration lock"];

/** Any number of connections run at once. A transaction affects only the statements of its own. */
class Connection {
  /** `runOnConnection` sets the first and reads the second. */
  isLockLazy = false;
  lastMigrationLock;
  /** The open transaction outside the migration lock. */
  #attempt;
  #migrationLock;

  constructor(source, options) {
    this.source = source;
    this.options = options;
  }

  async executeQuery({ sql, parameters }) {
    if (sql === LOCK_SQL || sql === UNLOCK_SQL) {
      const heldLock = this.#migrationLock;
      this.#migrationLock = sql === LOCK_SQL && !this.#attempt ? new MigrationLock(this.source, this.options, this.isLockLazy) : undefined;
      this.lastMigrationLock = this.#migrationLock ?? heldLock;
      await heldLock?.release();
      return { rows: [] };
    }
    const result = this.#migrationLock?.runStatement(sql, parameters) ?? runStatement(this.#attempt?.target ?? this.source, sql, parameters, this.options);
    const { columns, rows, changedRowCount, lastInsertRowid } = await result;
    return {
      rows: rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]]))),
      numAffectedRows: changedRowCount === undefined ? undefined : BigInt(changedRowCount),
      insertId: changedRowCount && lastInsertRowid !== undefined ? BigInt(lastInsertRowid) : undefined,
    };
  }

  async *streamQuery(query) {
    yield await this.executeQuery(query);
  }

  async beginTransaction() {
    if (this.#migrationLock) return this.#migrationLock.begin();
    const attempt = new SingleAttempt();
    await attempt.begin(this.source, { mode: this.options.mode });
    this.#attempt = attempt;
  }

  /** `method` is "commit" or "rollback". Kysely also rolls back after a failed commit. */
  async endTransaction(method) {
    const transaction = this.#migrationLock ?? this.#attempt;
    this.#attempt = undefined;
    await transaction?.[method]();
  }
}

const createDriver = (source, options) => ({
  async init() {},
  async destroy() {},
  acquireConnection: async () => new Connection(source, options),
  async releaseConnection() {},
  beginTransaction: (connection) => connection.beginTransaction(),
  commitTransaction: (connection) => connection.endTransaction("commit"),
  rollbackTransaction: (connection) => connection.endTransaction("rollback"),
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
