// One tab's worker, and its calls to whichever worker owns the replica. `worker.js` describes the protocol.

import { LazypageError, decodeJson, formatError } from "./encoding.js";

export class OwnerChannel {
  #tabId = crypto.randomUUID();
  #listeners = new AbortController();
  /** Unanswered calls in the order of issue, by id. */
  #calls = new Map();
  #nextCallId = 0;
  #epoch;
  #worker;
  #failure;
  #broadcasts;
  #replies;

  /** `state` has `token` and `isOffline`. `onChange` receives the owner's status. */
  constructor({ name, settings, state, callTimeoutMs, onChange }) {
    this.name = name;
    this.settings = settings;
    this.state = state;
    this.callTimeoutMs = callTimeoutMs;
    this.onChange = onChange;
    this.#broadcasts = new BroadcastChannel(`lazypage:${name}`);
    this.#broadcasts.onmessage = ({ data }) => this.#handleBroadcast(data);
    this.#replies = new BroadcastChannel(`lazypage-tab:${this.#tabId}`);
    this.#replies.onmessage = ({ data }) => this.#settleCall(data);
    // A frozen page's worker is frozen too, and would keep the lock and the files.
    const options = { signal: this.#listeners.signal };
    globalThis.document?.addEventListener("freeze", () => this.#stopWorker(), options);
    globalThis.document?.addEventListener("resume", () => this.#startWorker(), options);
    addEventListener("pagehide", () => this.#stopWorker(), options);
    addEventListener("pageshow", () => this.#startWorker(), options);
    // Not every browser sends these to workers. The owner reads `navigator.onLine` itself.
    for (const type of ["online", "offline"]) addEventListener(type, () => this.updateState({}), options);
    this.#startWorker();
  }

  /** Sends `message` until an owner answers it, and resolves to the decoded result. */
  sendCall(message) {
    if (this.#failure) return Promise.reject(new LazypageError(this.#failure));
    const callId = this.#nextCallId++;
    return new Promise((resolve, reject) => {
      this.#calls.set(callId, { message, resolve, reject });
      this.#restartTimer(callId);
      this.#postCall(callId);
    });
  }

  /** Changes the token or the offline switch, for all tabs. */
  updateState(state) {
    Object.assign(this.state, state);
    if (!this.#failure) this.#broadcasts.postMessage({ type: "state", state });
  }

  isClosed() {
    return Boolean(this.#failure);
  }

  /** Lets the worker close its files, and rejects the calls that are still unanswered. */
  async close() {
    const worker = this.#worker;
    if (worker) {
      await new Promise((resolve) => {
        worker.onmessage = worker.onerror = resolve;
        worker.postMessage({ type: "close" });
      });
    }
    this.#fail({ error: "Unavailable", message: "the replica is closed in this tab" });
  }

  #startWorker() {
    if (this.#worker) return;
    this.#worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    this.#worker.onerror = (event) => {
      if (!event.message) this.#fail({ error: "Io", message: "cannot load the worker script" });
    };
    this.#worker.onmessage = ({ data }) => {
      this.#stopWorker();
      if (data.type === "failed") this.#fail(decodeJson(data.error));
      else this.#startWorker();
    };
    this.#worker.postMessage({ name: this.name, settings: this.settings, state: this.state });
  }

  #stopWorker() {
    this.#worker?.terminate();
    this.#worker = undefined;
  }

  #fail(failure) {
    this.#failure ??= failure;
    this.#stopWorker();
    this.#listeners.abort();
    this.#broadcasts.close();
    this.#replies.close();
    for (const callId of this.#calls.keys()) this.#settleCall({ callId, error: JSON.stringify(failure) });
  }

  #handleBroadcast(data) {
    if (data.type === "state") Object.assign(this.state, data.state);
    if (data.type === "change") this.onChange(decodeJson(data.status));
    if (data.type === "heartbeat") for (const callId of this.#calls.keys()) this.#restartTimer(callId);
    if (data.type === "owner" && data.epoch !== this.#epoch) {
      this.#epoch = data.epoch;
      for (const callId of this.#calls.keys()) this.#postCall(callId);
    }
  }

  #restartTimer(callId) {
    const call = this.#calls.get(callId);
    const error = formatError("Unavailable", `no tab answered within ${this.callTimeoutMs} ms`);
    clearTimeout(call.timer);
    call.timer = setTimeout(() => this.#settleCall({ callId, error }), this.callTimeoutMs);
  }

  #postCall(callId) {
    const address = { type: "call", epoch: this.#epoch, tabId: this.#tabId, callId };
    if (!this.#epoch) return;
    const call = this.#calls.get(callId);
    this.#broadcasts.postMessage({ ...address, ...call.message, isResent: call.isSent });
    call.isSent = true;
  }

  #settleCall({ callId, result = undefined, error }) {
    const call = this.#calls.get(callId);
    if (!call) return;
    this.#calls.delete(callId);
    clearTimeout(call.timer);
    if (error) call.reject(new LazypageError(decodeJson(error)));
    else call.resolve(decodeJson(result));
  }
}
