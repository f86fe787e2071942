// `replica.beginEdit`: a handle that bases each write on all of its earlier reads.

import { ON_READ_TOKENS, REBASE_READ_TOKENS, RETURN_READ_TOKEN, SYNC_WITHOUT_REPORT } from "./internal.js";
import { checkString, listReadTokens } from "./options.js";

const isTokenConflict = (error) => error.conflict?.kind === "ReadTokenChanged" && !error.mayBeApplied;

export class Edit {
  #replica;
  #readTokens;
  /** Whether its initial tokens may come from a replica with a newer snapshot. */
  #mayBeBehind;
  #startedWriteCount = 0;
  /** After a queued write: the `successor` of its first `tokenCount` tokens. That write may still be refused. */
  #queuedWrite;

  constructor(replica, readTokens) {
    for (const token of readTokens) checkString("basedOn", token);
    this.#replica = replica;
    this.#readTokens = [...readTokens];
    this.#mayBeBehind = readTokens.length > 0;
  }

  get readTokens() {
    return [...this.#readTokens];
  }

  async query(sql, parameters, options) {
    return this.#recordRead(await this.#replica.query(sql, parameters, { ...options, readToken: true }));
  }

  async execute(sql, parameters, options = {}) {
    const runWrite = () => this.#runScript("execute", sql, parameters, options);
    const mayRunAgain = this.#mayBeBehind && !options.retry && !options.transactionId;
    try {
      return await runWrite();
    } catch (error) {
      // Only a sync decides whether the tokens or the replica are out of date.
      if (!mayRunAgain || !isTokenConflict(error)) throw error;
      await this.#replica[SYNC_WITHOUT_REPORT]().catch(() => Promise.reject(error));
      this.#mayBeBehind = false;
      return runWrite();
    }
  }

  async queue(sql, parameters, options = {}) {
    return this.#runScript("queue", sql, parameters, options);
  }

  async transaction(callback, options = {}) {
    return this.#runWrite(options, async (write) => {
      let lastAttempt = { result: undefined };
      const onReadTokens = (tokens) => this.#readTokens.push(...tokens);
      const value = await this.#replica.transaction((attempt) => callback((lastAttempt = attempt)), { ...write.options, [ON_READ_TOKENS]: onReadTokens });
      await this.#finishWrite(write, lastAttempt.result);
      return value;
    });
  }

  #runScript(method, sql, parameters, options) {
    return this.#runWrite(options, async (write) => {
      const result = await this.#replica[method](sql, parameters, { ...write.options, [RETURN_READ_TOKEN]: true });
      await this.#finishWrite(write, result);
      // A later write that is already running is not based on this token, and so would count as a change.
      return result.status === "read" || write.number === this.#startedWriteCount ? this.#recordRead(result) : result;
    });
  }

  /** After a conflict that the edit's own queued write may explain, it runs again on the results that this write has left. */
  async #runWrite(options, runAttempt) {
    try {
      return await runAttempt(this.#startWrite(options));
    } catch (error) {
      if (!this.#queuedWrite || !isTokenConflict(error)) throw error;
      this.#replaceTokens(this.#queuedWrite);
      return runAttempt(this.#startWrite(options));
    }
  }

  #replaceTokens({ tokenCount, successor }) {
    this.#readTokens.splice(0, tokenCount, successor);
    this.#queuedWrite = undefined;
  }

  /** A repeated query keeps its earlier token too, since the user may have seen only that result. */
  #recordRead(result) {
    if (result.readToken) this.#readTokens.push(result.readToken);
    return result;
  }

  #startWrite(options) {
    const readTokens = this.readTokens;
    return { number: ++this.#startedWriteCount, readTokens, options: { ...options, basedOn: [...readTokens, ...listReadTokens(options)] } };
  }

  /** Replaces the tokens of a committed write by their successor, which the replica keeps only for its latest writes. */
  async #finishWrite({ number, readTokens }, result) {
    if (!["committed", "queued"].includes(result?.status) || readTokens.length === 0) return;
    const successor = await this.#replica[REBASE_READ_TOKENS](readTokens).catch(() => undefined);
    // The successor would include a later write, which may still be refused.
    if (!successor || number !== this.#startedWriteCount) return;
    this.#queuedWrite = { tokenCount: readTokens.length, successor };
    if (result.status === "committed") this.#replaceTokens(this.#queuedWrite);
  }
}
