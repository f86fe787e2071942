// A transaction of the replica that Kysely begins and ends with separate calls. Kysely keeps the callback to itself, so it has one attempt.

import { LazypageError } from "../encoding.js";

export const createConflictError = () => new LazypageError({ error: "Conflict", message: "another commit has come first; run the transaction again" });

export class SingleAttempt {
  /** Runs its statements, once `begin` has resolved. */
  target;
  /** Whether it has failed in a way after which the replica would have run a callback again. */
  hasConflict = false;
  #outcome;
  #callbackEnd;

  begin(source, options) {
    return new Promise((resolveBegin, rejectBegin) => {
      const runAttempt = (transaction) => {
        this.hasConflict = Boolean(this.target);
        if (this.hasConflict) throw createConflictError();
        this.target = transaction;
        resolveBegin(undefined);
        return new Promise((resolve, reject) => (this.#callbackEnd = { resolve, reject }));
      };
      this.#outcome = source.transaction(runAttempt, options);
      this.#outcome.catch(rejectBegin);
    });
  }

  async commit() {
    this.#callbackEnd.resolve();
    await this.#outcome;
  }

  async rollback() {
    this.#callbackEnd.reject(new Error("the transaction was rolled back"));
    await this.#outcome.catch(() => {});
  }
}
