// Decides when each call of the owner runs, except for writes. A call that waits for the network delays no other.

import { extendRequest } from "./encoding.js";
import { Semaphore } from "./semaphore.js";

/** Each holds a SQLite connection. */
const MAX_FETCHING_READ_COUNT = 16;

/** Each `run` method resolves to `{ result }` or `{ error }`, and rejects after a trap. */
export class Scheduler {
  #fetchingReads = new Semaphore(MAX_FETCHING_READ_COUNT);
  #isFinishingWrites = false;
  #hasUnfinishedWrite = false;
  #isStopped = false;

  /** `startCall(request)` resolves to the reply. */
  constructor(startCall) {
    this.startCall = startCall;
  }

  stop() {
    this.#isStopped = true;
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
  async finishWrites() {
    this.#hasUnfinishedWrite = true;
    if (this.#isFinishingWrites) return;
    this.#isFinishingWrites = true;
    while (this.#hasUnfinishedWrite) {
      this.#hasUnfinishedWrite = false;
      await this.runCall('{"method":"finishWrites"}');
    }
    this.#isFinishingWrites = false;
  }
}
