// Decides when each call of the owner runs. A call that waits for the network delays no other,
// except that writes enter the outbox in the order of their arrival.

import { extendRequest, formatError } from "./encoding.js";
import { startCall } from "./engine.js";
import { WriteLog } from "./write-log.js";

/** Each holds a SQLite connection. */
const MAX_FETCHING_READ_COUNT = 16;
/** A subscription ends once no tab has asked for the next snapshot for this long. */
const SUBSCRIPTION_IDLE_MS = 2000;

/** Each `run` method resolves to `{ result }` or `{ error }`, and rejects after a trap. */
export class Scheduler {
  #writeLog = new WriteLog();
  /** Resolves once every write so far is in the outbox or has failed. Absent if that is so now. */
  #lastWrite;
  #fetchingReadCount = 0;
  #waitingReads = [];
  #snapshotWait;
  #subscriptionTimer;
  #isSubscribed = false;
  #isUploading = false;
  #isUploadDue = false;
  #isStopped = false;

  /** `onWrite` is called when a write has entered the outbox. */
  constructor(onWrite) {
    this.onWrite = onWrite;
  }

  /** Queues the writes that an earlier owner could not store. */
  async recoverWrites() {
    for (const request of this.#writeLog.loadRequests()) {
      const { reply } = startCall(extendRequest(request, { isRecovered: true }));
      // After a trap it is removed too, or the replica could never open again.
      const { error } = await reply.catch((trap) => {
        this.#writeLog.removeOldestRequest();
        throw trap;
      });
      if (error && JSON.parse(error).error === "Io") throw error;
      this.#writeLog.removeOldestRequest();
    }
  }

  /** Leaves the waiting writes to the next owner. */
  stop() {
    this.#isStopped = true;
    clearTimeout(this.#subscriptionTimer);
  }

  runCall(request) {
    return this.#isStopped ? new Promise(() => {}) : startCall(request).reply;
  }

  async runRead(request) {
    const reply = await this.runCall(extendRequest(request, { isLocalOnly: true }));
    if (!reply.error || JSON.parse(reply.error).error !== "NotResident") return reply;
    if (this.#fetchingReadCount < MAX_FETCHING_READ_COUNT) this.#fetchingReadCount += 1;
    else await new Promise((resolve) => this.#waitingReads.push(resolve));
    try {
      return await this.runCall(request);
    } finally {
      if (this.#waitingReads.length > 0) this.#waitingReads.shift()();
      else this.#fetchingReadCount -= 1;
    }
  }

  /** Unless the write enters the outbox at once, it is kept in the write log until it does. */
  async runWrite(request) {
    const previousWrite = this.#lastWrite;
    let call = previousWrite ? undefined : startCall(request);
    if (!call?.isStored) {
      let isLogged = true;
      try {
        this.#writeLog.appendRequest(request);
      } catch (cause) {
        if (!call) return { error: formatError("Io", `cannot store the write: ${cause}`) };
        // It is running, and will report a full disk itself.
        isLogged = false;
      }
      const storeWrite = async () => {
        if (!call) await previousWrite;
        if (!this.#isStopped) await (call ??= startCall(request)).stored;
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

  /** All tabs share one subscription. */
  runSnapshotWait(request) {
    clearTimeout(this.#subscriptionTimer);
    this.#isSubscribed = true;
    const unsubscribe = () => {
      this.#isSubscribed = false;
      this.runCall('{"method":"unsubscribe"}');
    };
    return (this.#snapshotWait ??= this.runCall(request).finally(() => {
      this.#snapshotWait = undefined;
      this.#subscriptionTimer = setTimeout(unsubscribe, SUBSCRIPTION_IDLE_MS);
    }));
  }

  /** Sends the outbox now, if a tab is subscribed. The subscription repeats a sync that fails. */
  async uploadIfSubscribed() {
    this.#isUploadDue = this.#isSubscribed;
    if (this.#isUploading) return;
    this.#isUploading = true;
    while (this.#isUploadDue) {
      this.#isUploadDue = false;
      await this.runCall('{"method":"sync","prefetch":[]}');
    }
    this.#isUploading = false;
  }
}
