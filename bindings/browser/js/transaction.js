// `replica.transaction`, in the application. `crates/api/src/transaction.rs` is the other half, and decides about reruns.

import { LazypageError } from "./encoding.js";

/** If the owner has changed, these errors of an attempt say that it has applied nothing. */
const RERUN_ERROR_KINDS = ["StaleSnapshot", "Conflict"];

/** `sendCall(call, kind)` resolves to the owner's result. `createSource` validates SQL and parameters. */
export async function runTransaction(callback, options, { sendCall, createSource }) {
  const handle = crypto.randomUUID();
  try {
    for (;;) {
      const transactionId = await sendCall({ method: "beginAttempt", handle, ...options }, "begin");
      const attempt = new Attempt(handle, transactionId, sendCall);
      const execute = async (sql, parameters = []) => attempt.runStatements(createSource(sql, parameters));
      try {
        const transaction = { id: transactionId, query: execute, execute, result: undefined };
        const value = await callback(transaction);
        transaction.result = await attempt.commit();
        return value;
      } catch (error) {
        if (!(await attempt.rollback())) throw error;
      }
    }
  } finally {
    sendCall({ handle }, "close").catch(() => {});
  }
}

class Attempt {
  /** Resolves when all calls so far have ended. */
  #lastCall = Promise.resolve();
  #isOpen = true;
  #isReadOnly = true;
  /** The error of the latest call that has failed. */
  #error;

  constructor(handle, transactionId, sendCall) {
    this.handle = handle;
    this.transactionId = transactionId;
    this.sendCall = sendCall;
  }

  /** Statements run in the order of the calls, also if the callback does not await each. */
  runStatements(source) {
    if (!this.#isOpen) throw new LazypageError({ error: "InvalidArgument", message: "the transaction has ended" });
    const reply = this.#lastCall.then(async () => {
      this.#checkOwnerIsIdle();
      const { isReadOnly, ...result } = await this.sendCall({ method: "runStatements", handle: this.handle, source });
      this.#isReadOnly &&= isReadOnly;
      return result;
    });
    this.#lastCall = reply.catch((error) => (this.#error = error));
    return reply;
  }

  /** The owner may still be running a statement whose call has timed out. */
  #checkOwnerIsIdle() {
    if (this.#error?.kind === "Unavailable") throw this.#error;
  }

  async commit() {
    this.#isOpen = false;
    await this.#lastCall;
    this.#checkOwnerIsIdle();
    if (this.#isReadOnly && !this.#error) return;
    try {
      return await this.sendCall({ method: "commitAttempt", handle: this.handle, transactionId: this.transactionId }, "commit");
    } catch (error) {
      error.transactionId ??= this.transactionId;
      throw (this.#error = error);
    }
  }

  /** Resolves to whether the callback is to run again. */
  async rollback() {
    this.#isOpen = false;
    await this.#lastCall;
    if (!this.#error || this.#error.mayBeApplied || this.#error.kind === "Unavailable") return false;
    const mayRunAgain = await this.sendCall({ method: "finishAttempt", handle: this.handle }).catch(() => false);
    return mayRunAgain ?? RERUN_ERROR_KINDS.includes(this.#error.kind);
  }
}
