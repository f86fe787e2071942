// `replica.transaction`, in the application. `crates/api/src/transaction.rs` is the other half, and decides about reruns.

import { LazypageError, encodeJson } from "./encoding.js";

/** If the owner has changed, these errors of an attempt say that it has applied nothing. */
const RERUN_ERROR_KINDS = ["StaleSnapshot", "Conflict"];

/**
 * `sendCall(call, kind)` resolves to the owner's result. `createSource` validates SQL and parameters.
 * `onReadTokens`, if given, receives the tokens of the last attempt that has read, whether or not it has committed.
 */
export async function runTransaction(callback, options, { sendCall, createSource, onReadTokens }) {
  const handle = crypto.randomUUID();
  let readTokens = [];
  try {
    for (;;) {
      const transactionId = await sendCall({ method: "beginAttempt", handle, ...options }, "begin");
      const attempt = new Attempt(handle, transactionId, sendCall, Boolean(onReadTokens));
      const execute = async (sql, parameters = []) => attempt.runStatements(createSource(sql, parameters));
      try {
        const transaction = { id: transactionId, query: execute, execute, result: undefined };
        const value = await callback(transaction);
        transaction.result = await attempt.commit();
        return value;
      } catch (error) {
        if (!(await attempt.rollback())) throw error;
      } finally {
        if (attempt.readTokens.length > 0) readTokens = attempt.readTokens;
      }
    }
  } finally {
    onReadTokens?.(readTokens);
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
  /** The error of the first statement that has failed after the callback had returned, and so could not handle it. */
  #lateError;
  /** The tokens of its queries. They state the results before its write, until the commit returns those after it. */
  readTokens = [];

  constructor(handle, transactionId, sendCall, needsReadToken) {
    this.needsReadToken = needsReadToken;
    this.handle = handle;
    this.transactionId = transactionId;
    this.sendCall = sendCall;
  }

  /** Statements run in the order of the calls, also if the callback does not await each. */
  runStatements(source) {
    if (!this.#isOpen) throw new LazypageError({ error: "InvalidArgument", message: "the transaction has ended" });
    // The application may change its parameters while the statement waits.
    const encodedSource = encodeJson(source);
    const reply = this.#lastCall.then(async () => {
      this.#checkOwnerIsIdle();
      const call = { method: "runStatements", handle: this.handle, needsReadToken: this.needsReadToken, encodedSource };
      const { isReadOnly, readToken, ...result } = await this.sendCall(call);
      this.#isReadOnly &&= isReadOnly;
      if (readToken) this.readTokens.push(readToken);
      return result;
    });
    this.#lastCall = reply.catch((error) => {
      this.#error = error;
      if (!this.#isOpen) this.#lateError ??= error;
    });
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
    if (this.#lateError) throw this.#lateError;
    if (this.#isReadOnly && !this.#error) return;
    try {
      const { handle, transactionId, needsReadToken } = this;
      const result = await this.sendCall({ method: "commitAttempt", handle, transactionId, needsReadToken }, "commit");
      if (result.readToken && result.status !== "read") this.readTokens = [result.readToken];
      return result;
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
