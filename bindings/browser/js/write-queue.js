// Lets write calls enter the outbox in the order of their arrival, each at most once.

import { hasEngineWrite } from "../wasm/lazypage.js";
import { extendRequest, formatError } from "./encoding.js";
import { startCall } from "./engine.js";
import { StartedWrites } from "./started-writes.js";
import { WriteLog } from "./write-log.js";

/** `recover_script` stores a write with this message if the replica has no snapshot to check it against. */
const INTERRUPTED_MESSAGE = "the write was interrupted before the first sync";

export class WriteQueue {
  #writeLog = new WriteLog();
  #startedWrites = new StartedWrites();
  /** The calls that an earlier owner has left in the write log, and for which the outbox has had no space. */
  #unrecoveredRequests = [];
  #recovery;
  /** Resolves once every write so far is in the outbox or has failed. Absent if that is so now. */
  #lastWrite;
  #isStopped = false;

  /** `onWrite` is called when a write has entered the outbox. */
  constructor(onWrite) {
    this.onWrite = onWrite;
  }

  /** Queues the writes that an earlier owner could not store. */
  async open() {
    const requests = (this.#unrecoveredRequests = this.#writeLog.loadRequests());
    const isLogged = (transactionId) => requests.some((request) => request.includes(`"transactionId":"${transactionId}"`));
    this.#startedWrites.loadRecords((transactionId) => hasEngineWrite(transactionId) || isLogged(transactionId));
    await this.#recoverWrites();
    if (requests.length === 0) return;
    // The quota is exhausted, and the log takes more of it than its writes need in the outbox.
    this.#writeLog.removeAllRequests();
    await this.#recoverWrites();
    try {
      if (requests.length > 0) this.#writeLog.appendRequests(requests);
    } catch (cause) {
      console.error(`lazypage: ${requests.length} waiting writes are only in memory: ${cause}`);
    }
  }

  /** Stops at the first write that fails with `Io`. */
  async #recoverWrites() {
    const removeRequest = () => {
      this.#unrecoveredRequests.shift();
      this.#writeLog.removeOldestRequest();
    };
    while (this.#unrecoveredRequests.length > 0 && !this.#isStopped) {
      const { reply } = startCall(extendRequest(this.#unrecoveredRequests[0], { isRecovered: true }));
      // After a trap it is removed too, or the replica could never open again.
      const { error } = await reply.catch((trap) => {
        removeRequest();
        throw trap;
      });
      if (error && JSON.parse(error).error === "Io") return;
      if (error) console.error(`lazypage: the outbox cannot take a waiting write: ${error}`);
      removeRequest();
    }
  }

  /** Leaves the waiting writes to the next owner. */
  stop() {
    this.#isStopped = true;
  }

  hasWaitingWrite() {
    return Boolean(this.#lastWrite) || this.#unrecoveredRequests.length > 0;
  }

  /** Resolves once every write so far is in the outbox or has failed. */
  async waitForStoredWrites() {
    await this.#lastWrite;
  }

  /** Returns whether the write of the call `message` may be in the outbox, or applied, without this call. */
  mayBeStored(message) {
    return this.#startedWrites.isStarted(message) || hasEngineWrite(String(message.transactionId));
  }

  /** Returns the reply with `error`. The tab may have sent the call to the next owner before that reply arrives. */
  refuseWrite(message, error) {
    try {
      this.#startedWrites.recordStart(message, () => {});
      return { error };
    } catch (cause) {
      return this.#describeFailure(message, cause);
    }
  }

  #describeFailure(message, cause) {
    const failure = this.mayBeStored(message) ? { error: "OutcomeUnknown", may_be_applied: true } : { error: "Io" };
    return { error: JSON.stringify({ ...failure, message: `cannot store the write: ${cause}` }) };
  }

  /** Resolves to the reply to the call `message`, and rejects after a trap. `startCall` describes `caller`. */
  async runWrite(message, caller) {
    if (this.#unrecoveredRequests.length > 0) {
      await (this.#recovery ??= this.#recoverWrites().finally(() => (this.#recovery = undefined)));
    }
    if (this.#isStopped) return new Promise(() => {});
    if (this.#unrecoveredRequests.length > 0) return this.#describeFailure(message, "an earlier write waits for storage space");
    if (this.#startedWrites.isStarted(message)) {
      const outcome = await startCall(extendRequest(message.request, { isResent: true }), caller).reply;
      // That write has never run, and its caller is still waiting, as it would for a slow first sync.
      const mayStart = message.kind === "write" && outcome.error && !outcome.isRefusalKept && JSON.parse(outcome.error).message === INTERRUPTED_MESSAGE;
      return mayStart ? this.#startWrite(message.request, caller) : outcome;
    }
    let reply;
    // The waiting writes wait for the transaction that this call commits.
    const startWrite = () => (message.kind === "commit" ? startCall(message.request, caller).reply : this.#startWrite(message.request, caller));
    try {
      this.#startedWrites.recordStart(message, () => (reply = startWrite()));
    } catch (cause) {
      reply ??= this.#describeFailure(message, cause);
    }
    return reply;
  }

  /** Unless the write enters the outbox at once, it is kept in the write log until it does. */
  async #startWrite(request, caller) {
    const previousWrite = this.#lastWrite;
    let call = previousWrite ? undefined : startCall(request, caller);
    if (!call?.isStored) {
      let isLogged = true;
      try {
        this.#writeLog.appendRequests([request]);
      } catch (cause) {
        if (!call) return { error: formatError("Io", `cannot store the write: ${cause}`) };
        // It is running, and will report a full disk itself.
        isLogged = false;
      }
      const storeWrite = async () => {
        if (!call) await previousWrite;
        if (!this.#isStopped) await (call ??= startCall(request, { ...caller, hasWaited: true })).stored;
        if (this.#isStopped) await new Promise(() => {});
        if (isLogged) this.#writeLog.removeOldestRequest();
        if (this.#lastWrite === write) this.#lastWrite = undefined;
      };
      const write = (this.#lastWrite = storeWrite());
      await write;
    }
    this.onWrite();
    return call.reply;
  }
}
