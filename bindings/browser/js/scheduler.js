// Decides when each call of the owner runs, except for writes. A call that waits for the network delays no other.

import { extendRequest } from "./encoding.js";
import { startCall } from "./engine.js";

/** Each holds a SQLite connection. */
const MAX_FETCHING_READ_COUNT = 16;
/** A subscription ends once no tab has asked for the next snapshot for this long. */
const SUBSCRIPTION_IDLE_MS = 2000;

/** Each `run` method resolves to `{ result }` or `{ error }`, and rejects after a trap. */
export class Scheduler {
  #fetchingReadCount = 0;
  #waitingReads = [];
  #snapshotWait;
  #subscriptionTimer;
  #isSubscribed = false;
  #isUploading = false;
  #isUploadDue = false;
  /** An error that only one sync gets, and that the subscription must report. */
  #unreportedError;
  #isStopped = false;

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

  /** All tabs share one subscription. */
  runSnapshotWait(request) {
    clearTimeout(this.#subscriptionTimer);
    this.#isSubscribed = true;
    const unsubscribe = () => {
      this.#isSubscribed = false;
      this.runCall('{"method":"unsubscribe"}');
    };
    return (this.#snapshotWait ??= this.#waitForSnapshot(request).finally(() => {
      this.#snapshotWait = undefined;
      this.#subscriptionTimer = setTimeout(unsubscribe, SUBSCRIPTION_IDLE_MS);
    }));
  }

  async #waitForSnapshot(request) {
    const error = this.#unreportedError;
    this.#unreportedError = undefined;
    return error ? { error } : this.runCall(request);
  }

  /** Sends the outbox now, if a tab is subscribed. The subscription repeats a sync that fails. */
  async uploadIfSubscribed() {
    this.#isUploadDue = this.#isSubscribed;
    if (this.#isUploading) return;
    this.#isUploading = true;
    while (this.#isUploadDue) {
      this.#isUploadDue = false;
      const { error } = await this.runCall('{"method":"upload"}');
      if (error && JSON.parse(error).error === "VolumeRecreated") this.#unreportedError = error;
    }
    this.#isUploading = false;
  }
}
