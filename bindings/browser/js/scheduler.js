// Decides when each call of the owner runs, except for writes. A call that waits for the network delays no other.

import { extendRequest } from "./encoding.js";
import { Semaphore } from "./semaphore.js";

/** Each holds a SQLite connection. */
const MAX_FETCHING_READ_COUNT = 16;
/** A subscription ends once no tab has asked for the next snapshot for this long. */
const SUBSCRIPTION_IDLE_MS = 2000;

/** Runs a task once after any number of requests, and never twice at a time. */
class CoalescedTask {
  #isRunning = false;
  #isDue = false;

  constructor(task) {
    this.task = task;
  }

  async runSoon() {
    this.#isDue = true;
    if (this.#isRunning) return;
    for (this.#isRunning = true; this.#isDue; await this.task()) this.#isDue = false;
    this.#isRunning = false;
  }
}

/** Each `run` method resolves to `{ result }` or `{ error }`, and rejects after a trap. */
export class Scheduler {
  #fetchingReads = new Semaphore(MAX_FETCHING_READ_COUNT);
  #writeFinisher = new CoalescedTask(() => this.runCall('{"method":"finishWrites"}'));
  #snapshotWait;
  #subscriptionTimer;
  #isSubscribed = false;
  #isUploading = false;
  #isUploadDue = false;
  /** An error that only one sync gets, and that the subscription must report. */
  #unreportedError;
  #isStopped = false;

  /** `startCall(request)` resolves to the reply. */
  constructor(startCall) {
    this.startCall = startCall;
  }

  stop() {
    this.#isStopped = true;
    clearTimeout(this.#subscriptionTimer);
  }

  runCall(request) {
    return this.#isStopped ? new Promise(() => {}) : this.startCall(request);
  }

  /** A read first runs without the network, so that it does not wait behind the reads that need that. */
  async runRead(request, runLocalRead = (localRequest) => this.runCall(localRequest), runFetchingRead = () => this.runCall(request)) {
    const reply = await runLocalRead(extendRequest(request, { isLocalOnly: true }));
    if (!reply.error || JSON.parse(reply.error).error !== "NotResident") return reply;
    return this.#fetchingReads.runTask(runFetchingRead);
  }

  /** Stores the pages that follow the acknowledgements so far. */
  finishWrites() {
    return this.#writeFinisher.runSoon();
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
