// Limits how many tasks run at once. Waiting tasks start in the order of their arrival.

export class Semaphore {
  #freeCount;
  /** Each function starts a task. */
  #waiters = [];

  constructor(permitCount) {
    this.#freeCount = permitCount;
  }

  /** Resolves to the result of `task`. If a permit is free, `task` starts within this call. */
  async runTask(task) {
    if (this.#freeCount > 0) this.#freeCount -= 1;
    else await new Promise((resolve) => this.#waiters.push(resolve));
    try {
      return await task();
    } finally {
      if (this.#waiters.length > 0) this.#waiters.shift()();
      else this.#freeCount += 1;
    }
  }
}
