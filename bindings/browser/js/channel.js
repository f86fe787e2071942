// One tab's worker, and its calls to whichever worker owns the replica. `worker.js` describes the protocol.

import { LazypageError, decodeJson, formatError } from "./encoding.js";
import { SharedState } from "./shared-state.js";

const [MIN_RESTART_DELAY_MS, MAX_RESTART_DELAY_MS] = [200, 5000];
const MIN_REFRESH_INTERVAL_MS = 1000;

export class OwnerChannel {
  #tabId = crypto.randomUUID();
  #listeners = new AbortController();
  /** Unanswered calls in the order of issue, by id. */
  #calls = new Map();
  #nextCallId = 0;
  #state;
  /** Whether an offline write may be queued. */
  #mayQueue;
  #epoch;
  #worker;
  /** Until the worker has the tab's lock, the owner would take the tab for closed. */
  #isWorkerStarting = false;
  #workerTimer;
  #restartDelayMs = MIN_RESTART_DELAY_MS;
  #tokenRefresh;
  #lastRefreshMs = -Infinity;
  #closing;
  #onWorkerStopped;
  #failure;
  #broadcasts;
  #replies;

  /** `state` has `token` and `isOffline`. `refreshToken`, if given, sets a new token. `onChange` receives the owner's status. */
  constructor({ name, mayQueue, settings, state, callTimeoutMs, refreshToken, onChange }) {
    this.#mayQueue = mayQueue;
    // Not awaited, because a browser may ask the user.
    navigator.storage.persist?.().then((isGranted) => (this.#mayQueue ||= isGranted), () => {});
    this.name = name;
    this.settings = settings;
    this.initialState = state;
    this.callTimeoutMs = callTimeoutMs;
    this.refreshToken = refreshToken;
    this.onChange = onChange;
    this.#state = new SharedState(state);
    this.#broadcasts = new BroadcastChannel(`lazypage:${name}`);
    this.#broadcasts.onmessage = ({ data }) => this.#handleBroadcast(data);
    this.#replies = new BroadcastChannel(`lazypage-tab:${this.#tabId}`);
    this.#replies.onmessage = ({ data }) => (data.type === "tokenRequest" ? this.#answerTokenRequest(data.requestedCallId) : this.#handleReply(data));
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
      this.#calls.set(callId, { message: { ...message, mayQueue: this.#mayQueue }, resolve, reject });
      this.#restartTimer(callId);
      this.#postCall(callId);
    });
  }

  /** Changes the token or the offline switch, for all tabs. */
  updateState(state) {
    this.#state.setValues(state);
    this.#postMessage(this.#state.createMessage());
  }

  isClosed() {
    return Boolean(this.#failure);
  }

  /** Returns the error that has closed the channel, unless `close` has. */
  getFailure() {
    return this.#failure && !this.#closing ? new LazypageError(this.#failure) : undefined;
  }

  /** Lets the worker close its files, and rejects the calls that are still unanswered. */
  close() {
    this.#closing ??= new Promise((resolve) => {
      this.#onWorkerStopped = resolve;
      if (this.#worker) this.#worker.postMessage({ type: "close" });
      else resolve();
    }).then(() => this.#fail({ error: "Unavailable", message: "the replica is closed in this tab" }));
    return this.#closing;
  }

  /** Closes the handles of all tabs, releases the replica's leases and deletes its files. */
  async deleteReplica(discardWrites) {
    await this.sendCall({ kind: "delete", discardWrites }).finally(() => this.close());
  }

  #startWorker() {
    if (this.#worker || this.#closing || this.#failure) return;
    this.#isWorkerStarting = true;
    this.#worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    this.#worker.onerror = (event) => {
      if (!event.message) this.#handleWorkerEnd({ type: "failed", error: formatError("Io", "cannot load the worker script") });
    };
    this.#worker.onmessage = ({ data }) => (data.type === "started" ? this.#finishWorkerStart() : this.#handleWorkerEnd(data));
    this.#worker.postMessage({ name: this.name, tabId: this.#tabId, settings: this.settings, stateMessage: this.#state.createMessage() });
  }

  #finishWorkerStart() {
    this.#isWorkerStarting = false;
    this.#postMessage({ type: "hello" });
    // The owner has removed the watches of a frozen tab.
    for (const call of this.#calls.values()) if (call.message.kind === "follow") call.epoch = undefined;
    this.#postCalls();
  }

  #handleWorkerEnd({ type, error }) {
    this.#stopWorker();
    if (type !== "failed") return this.#startWorker();
    const failure = decodeJson(error);
    if (!this.#epoch || failure.error !== "Io") return this.#fail(failure);
    // The replica has been open, so the package's files and the replica's are likely to be readable again.
    this.#workerTimer = setTimeout(() => this.#startWorker(), this.#restartDelayMs);
    this.#restartDelayMs = Math.min(2 * this.#restartDelayMs, MAX_RESTART_DELAY_MS);
  }

  #stopWorker() {
    clearTimeout(this.#workerTimer);
    this.#worker?.terminate();
    this.#worker = undefined;
    if (this.#isWorkerStarting) this.#finishWorkerStart();
    this.#onWorkerStopped?.();
  }

  #fail(failure) {
    this.#failure ??= failure;
    this.#stopWorker();
    this.#listeners.abort();
    this.#broadcasts.close();
    this.#replies.close();
    for (const [callId, call] of this.#calls) {
      this.#failUnansweredCall(callId, call.firstSentAtMs ? { ...failure, error: "Unavailable" } : failure);
    }
  }

  /** A call that an owner has received may have taken effect. */
  #failUnansweredCall(callId, failure) {
    const { firstSentAtMs, message } = this.#calls.get(callId) ?? {};
    if (firstSentAtMs && message.transactionId) failure = { ...failure, error: "OutcomeUnknown", may_be_applied: true };
    else if (firstSentAtMs && ["edit", "delete"].includes(message.kind)) failure = { ...failure, may_be_applied: true };
    this.#settleCall({ callId, error: JSON.stringify(failure) });
  }

  #handleBroadcast(data) {
    if (data.type === "state") this.#state.applyMessage(data);
    if (data.type === "change") this.onChange(decodeJson(data.status));
    if (data.type === "deleted") {
      for (const [callId, { message }] of this.#calls) if (message.kind === "delete") this.#settleCall({ callId, result: "null", error: undefined });
      this.#fail({ error: "Unavailable", message: "the replica has been deleted" });
    }
    if (data.type === "heartbeat") for (const callId of this.#calls.keys()) this.#restartTimer(callId);
    if (data.type === "owner" && data.epoch !== this.#epoch) {
      // The newest tab has the newest token. A worker misses the changes that are made while it loads.
      const { token, isOffline } = this.initialState;
      this.updateState(this.#epoch ? {} : { token, ...(isOffline && { isOffline }) });
      this.#epoch = data.epoch;
      this.#restartDelayMs = MIN_RESTART_DELAY_MS;
      this.#postCalls();
    }
  }

  #restartTimer(callId) {
    const call = this.#calls.get(callId);
    const failure = { error: "Unavailable", message: `no tab answered within ${this.callTimeoutMs} ms` };
    clearTimeout(call.timer);
    call.timer = setTimeout(() => this.#failUnansweredCall(callId, failure), this.callTimeoutMs);
  }

  #postMessage(message) {
    if (!this.#failure) this.#broadcasts.postMessage(message);
  }

  #postCalls() {
    for (const callId of this.#calls.keys()) this.#postCall(callId);
  }

  /** Does nothing if the current owner has the call. */
  #postCall(callId) {
    const call = this.#calls.get(callId);
    if (!call || call.epoch === this.#epoch || this.#isWorkerStarting || this.#failure) return;
    // The reply would find the channel closed.
    if (this.#closing && call.firstSentAtMs) return;
    call.epoch = this.#epoch;
    this.#postMessage({ type: "call", epoch: call.epoch, tabId: this.#tabId, principals: this.#state.principals, callId, firstSentAtMs: call.firstSentAtMs, ...call.message });
    call.firstSentAtMs ??= Date.now();
  }

  /** For an event that reports `TokenExpired`. Resolves to whether the token has been replaced. */
  async tryRefreshToken() {
    // One failure causes several events.
    if (performance.now() - this.#lastRefreshMs < MIN_REFRESH_INTERVAL_MS) return true;
    return this.#refreshTokenFor({});
  }

  /** Resolves to whether the token has been replaced. Concurrent calls share one refresh. */
  async #refreshTokenFor(call) {
    if (!call || !this.refreshToken) return false;
    call.hasRefreshedToken = true;
    try {
      await (this.#tokenRefresh ??= this.refreshToken().finally(() => (this.#tokenRefresh = undefined)));
      this.#lastRefreshMs = performance.now();
      return true;
    } catch (cause) {
      call.errorDetails = { cause };
      return false;
    }
  }

  async #answerTokenRequest(callId) {
    const isRefreshed = await this.#refreshTokenFor(this.#calls.get(callId));
    this.#postMessage({ type: "tokenReply", tabId: this.#tabId, callId, isRefreshed });
  }

  async #handleReply(reply) {
    const call = this.#calls.get(reply.callId);
    if (!call) return;
    const { error, isQueued, mayBeApplied } = reply.error ? decodeJson(reply.error) : {};
    // The current owner has the call too, and may be removing the write's refusal from the outbox.
    const isSuperseded = () => (reply.epoch ?? call.epoch) !== call.epoch;
    if (isSuperseded() && (mayBeApplied || isQueued || error === "Unavailable")) return;
    // A write outside the outbox has lost its position among the tab's writes, so it is not repeated.
    const needsToken = error === "TokenExpired" && !call.hasRefreshedToken && (!call.message.transactionId || isQueued);
    if (!reply.isRefusalKept && !(needsToken && (await this.#refreshTokenFor(call)))) return this.#settleCall(reply);
    if (isSuperseded()) return;
    call.epoch = undefined;
    this.#postCall(reply.callId);
  }

  #settleCall({ callId, result = undefined, error }) {
    const call = this.#calls.get(callId);
    if (!call) return;
    this.#calls.delete(callId);
    clearTimeout(call.timer);
    if (error) call.reject(new LazypageError({ ...decodeJson(error), ...call.errorDetails }));
    else call.resolve(decodeJson(result));
  }
}
