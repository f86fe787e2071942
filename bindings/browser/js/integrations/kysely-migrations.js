// The lock of Kysely's `Migrator`, which is a series of transactions under reservations.
//
// Invariants:
// - A migration runs only in a transaction that shows the executed migrations which the `Migrator` knows. So none commits twice.
// - The `Migrator` starts again only if no part of an unrecorded migration has committed.

import { RESERVE, SYNC_WITHOUT_REPORT } from "../internal.js";
import { SingleAttempt, createConflictError } from "./kysely-transaction.js";
import { runStatement } from "./statements.js";

const MAX_MIGRATOR_ATTEMPT_COUNT = 10;
/** The `Migrator`'s first statement, which lists the executed migrations. The group is their table. */
const HISTORY_QUERY_PATTERN = /^select "name", "timestamp" from ((?:"[^"]*"\.?)+)/;

const encodeHistory = ({ rows }) => JSON.stringify(rows.map(([name]) => name).sort());

/** Resolves to an attempt under a reservation, or to one without if the token has no right to it or the servers do not answer. */
async function beginReservedAttempt(source, mode) {
  for (let isReserved = true; ; ) {
    const attempt = new SingleAttempt();
    try {
      await attempt.begin(source, { mode, [RESERVE]: isReserved });
      return attempt;
    } catch (error) {
      if (!isReserved || !["PermissionDenied", "Unavailable"].includes(error.kind)) throw error;
      // Another migrator may renew its reservation for longer than the timeout. That delays no sync.
      isReserved = error.kind === "Unavailable" && Boolean(await source[SYNC_WITHOUT_REPORT]?.().then(() => true, () => false));
    }
  }
}

export class MigrationLock {
  /** The number of migrations that have committed one by one, as with `disableTransactions`. */
  committedCount = 0;
  #attempt;
  #hasStarted = false;
  /** Whether the `Migrator` has begun a transaction around all migrations. */
  #isAtomic = false;
  /** The query and table of the executed migrations, and their names as the `Migrator` knows them. */
  #history;
  #hasConflict = false;
  #hasLastStatementFailed = false;
  /** False after a part of a migration has committed, and after a preemption, whose cause may be the migration's own write outside its connection. */
  #isRepeatable = true;

  /** With `isLazy`, the history is read from the replica's snapshot, so a run without a pending migration needs no network. */
  constructor(source, options, isLazy) {
    this.source = source;
    this.options = options;
    this.isLazy = isLazy;
  }

  get mayRepeat() {
    return this.#hasConflict && this.#isRepeatable;
  }

  /** Resolves to the open transaction. If there is none, it begins one and checks the history there. */
  async #openTransaction() {
    if (this.#hasConflict) throw createConflictError();
    if (this.#attempt) return this.#attempt.target;
    this.#attempt = await beginReservedAttempt(this.source, this.options.mode);
    try {
      this.#hasConflict = Boolean(this.#history) && (await this.#readHistory()) !== this.#history.names;
      if (this.#hasConflict) throw createConflictError();
      return this.#attempt.target;
    } catch (error) {
      await this.#endTransaction("rollback");
      throw error;
    }
  }

  async #readHistory() {
    return encodeHistory(await this.#attempt.target.query(this.#history.sql));
  }

  async #endTransaction(method) {
    const attempt = this.#attempt;
    this.#attempt = undefined;
    await attempt?.[method]().finally(() => (this.#hasConflict ||= attempt.hasConflict));
  }

  /** Commits without recording a migration. */
  async #commitPart() {
    if (!this.#attempt) return;
    await this.#endTransaction("commit");
    this.#isRepeatable = false;
  }

  async runStatement(sql, parameters) {
    this.#hasLastStatementFailed = false;
    try {
      return await this.#dispatchStatement(sql, parameters);
    } catch (error) {
      this.#hasLastStatementFailed = true;
      if (error.kind === "StaleSnapshot") this.#isRepeatable = false;
      throw error;
    }
  }

  async #dispatchStatement(sql, parameters) {
    const runOn = (target) => runStatement(target, sql, parameters, this.options);
    const table = !this.#hasStarted && HISTORY_QUERY_PATTERN.exec(sql)?.[1];
    this.#hasStarted = true;
    if (table) {
      const result = await runOn(this.isLazy ? this.source : await this.#openTransaction());
      this.#history = { sql, table, names: encodeHistory(result) };
      return result;
    }
    const target = await this.#openTransaction();
    if (this.#isAtomic) return runOn(target);
    if (/^\s*vacuum\b/i.test(sql)) return this.#commitPart().then(() => runOn(this.source));
    const result = await runOn(target);
    if (this.#history && ["insert into", "delete from"].some((verb) => sql.startsWith(`${verb} ${this.#history.table} `))) {
      this.#history.names = await this.#readHistory();
      await this.#endTransaction("commit");
      this.committedCount += 1;
      this.#isRepeatable = true;
    }
    return result;
  }

  /** After the first statement, a transaction is a migration's own, and is nested in that of the lock. */
  async begin() {
    if (this.#hasStarted) await this.runStatement("BEGIN", []);
    else this.#isAtomic = true;
  }

  async commit() {
    await (this.#isAtomic ? this.#endTransaction("commit") : this.runStatement("COMMIT", []));
  }

  async rollback() {
    // The failed statement may have ended the transaction, and its error is the one to report.
    await (this.#isAtomic ? this.#endTransaction("rollback") : this.#attempt?.target.execute("ROLLBACK").catch(() => {}));
  }

  /** Commits the statements that a failed migration has run outside a transaction of Kysely. */
  async release() {
    await this.#commitPart().catch((error) => this.#hasLastStatementFailed || Promise.reject(error));
  }
}

/**
 * Runs `callback` on a connection of `builder`. If that is the `Migrator`'s callback, and another commit has come first, it runs again.
 * It then skips the migrations that are applied, and its `results` begin with those that the earlier runs have committed.
 */
export async function runOnConnection(builder, callback, options) {
  const committedResults = [];
  for (let attemptCount = 1; ; attemptCount += 1) {
    /** @type {any} */
    let connection;
    try {
      const value = await builder.execute(async (database) => {
        connection = await database.getExecutor().provideConnection(async (provided) => provided);
        connection.isLockLazy = attemptCount === 1;
        return callback(database);
      }, options);
      return committedResults.length > 0 ? { ...value, results: [...committedResults, ...value.results] } : value;
    } catch (error) {
      const lock = connection?.lastMigrationLock;
      if (!lock?.mayRepeat || attemptCount === MAX_MIGRATOR_ATTEMPT_COUNT) {
        if (committedResults.length > 0) error.resultSet?.results.unshift(...committedResults);
        throw error;
      }
      committedResults.push(...(error.resultSet?.results.slice(0, lock.committedCount) ?? []));
    }
  }
}
