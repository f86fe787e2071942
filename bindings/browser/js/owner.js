// The worker that holds the replica: it answers the calls of all tabs, and reports changes.

import { getEngineStatus, setEngineToken } from "../wasm/lazypage.js";
import { Callers, waitForAbort } from "./callers.js";
import { extendRequest, formatError } from "./encoding.js";
import { startCall, waitForCalls } from "./engine.js";
import { Followers } from "./followers.js";
import { areFilesDeleted, deleteFiles, getFileLength } from "./host.js";
import { claimOutbox, describeOtherUser } from "./outbox-principal.js";
import { Scheduler } from "./scheduler.js";
import { WRITE_LOG_NAME } from "./write-log.js";
import { WriteQueue } from "./write-queue.js";

/** How long a refused write is reserved for its tab, if that is running but does not respond. */
const REFUSAL_TIMEOUT_MS = 10_000;
/** The shortest interval between the reports of a transfer's progress. */
const STATUS_INTERVAL_MS = 100;
const HEARTBEAT_INTERVAL_MS = 1000;
/** These change with every keep-alive of a subscription, and cause no `change` event. */
const TRAFFIC_FIELDS = ["bytes_down", "bytes_up", "round_trips"];

export class Owner {
  #epoch = crypto.randomUUID();
  #scheduler = new Scheduler((request) => startCall(request).reply);
  #followers = new Followers((request) => startCall(request).reply, () => this.#reportStatus());
  #writeQueue = new WriteQueue(() => this.#reportStatus());
  #callers = new Callers();
  /** Aborting one closes its transaction, watch or subscription. By handle. */
  #handleWatches = new Map();
  #deletion;
  #lastStatus;
  #statusTimer;
  #heartbeatTimer;
  #runningCallCount = 0;
  #isOpen = false;
  #isEngineOffline = false;
  /** The token with which it has last claimed the outbox. */
  #claimedToken;
  /** Resolves once `#isEngineOffline` is in effect. */
  #offlineChange = Promise.resolve();

  /** `onEngineLoss` must replace the worker. It is called after a trap, and after a deletion that has failed. */
  constructor(channel, state, timeoutMs, onEngineLoss) {
    this.channel = channel;
    this.state = state;
    this.timeoutMs = timeoutMs;
    this.onEngineLoss = onEngineLoss;
  }

  async open() {
    await this.#configureEngine(true);
    await this.#writeQueue.open();
    this.#isOpen = true;
    this.announceOwnership();
  }

  /** Ends the running calls without answering them, so that the tabs send them to the next owner. */
  close() {
    return this.#deletion ?? this.#stopCalls();
  }

  async #stopCalls() {
    this.#isOpen = false;
    this.#scheduler.stop();
    this.#writeQueue.stop();
    this.#callers.abortWatches();
    await Promise.all([this.#followers.stop(), this.#configureEngine(true)]);
    await waitForCalls();
  }

  announceOwnership() {
    if (!this.#isOpen) return;
    this.channel.postMessage(this.state.createMessage());
    this.channel.postMessage({ type: "owner", epoch: this.#epoch });
  }

  #isOffline() {
    return this.state.values.isOffline || !navigator.onLine;
  }

  #configureEngine(isOffline) {
    if (this.state.values.token !== this.#claimedToken) {
      const status = this.#getStatus();
      claimOutbox(this.state, () => status.queued_write_count + status.refused_write_count + getFileLength(WRITE_LOG_NAME) > 0);
      this.#claimedToken = this.state.values.token;
    }
    setEngineToken(this.state.values.token);
    if (isOffline !== this.#isEngineOffline) {
      this.#isEngineOffline = isOffline;
      this.#offlineChange = this.#offlineChange.then(() => startCall(JSON.stringify({ method: "setOffline", isOffline })).reply);
    }
    return this.#offlineChange;
  }

  async applyState() {
    if (!this.#isOpen) return;
    await this.#configureEngine(this.#isOffline());
    this.scheduleStatusReport();
  }

  async handleCall(message) {
    const { epoch, tabId, callId, kind } = message;
    if (epoch !== this.#epoch || !this.#isOpen) return;
    if (this.state.isOtherUser(message.principals)) {
      const error = describeOtherUser(message.principals.at(-1), `is open for ${this.state.principals.at(-1)}`);
      // An earlier owner may have run the call.
      const mayBeApplied = message.firstSentAtMs && (message.transactionId || kind === "edit");
      return this.#callers.sendReply(tabId, { epoch, callId, error: mayBeApplied ? extendRequest(error, { may_be_applied: true }) : error });
    }
    if (this.#runningCallCount++ === 0) {
      this.#heartbeatTimer = setInterval(() => this.channel.postMessage({ type: "heartbeat" }), HEARTBEAT_INTERVAL_MS);
    }
    try {
      await this.applyState();
      if (!this.#isOpen) return;
      const reply = await this.#runCall(message);
      if (!this.#isOpen) return;
      this.#callers.sendReply(tabId, { epoch, callId, ...reply });
      if (reply.areFilesLost) return this.channel.postMessage({ type: "deleted" });
      if (kind !== "follow") this.#reportStatus();
      if (kind === "write" || kind === "commit") this.#scheduler.finishWrites();
    } catch (error) {
      this.#callers.sendReply(tabId, { epoch, callId, error: formatError("Internal", String(error)) });
      this.onEngineLoss();
    } finally {
      if (--this.#runningCallCount === 0) clearInterval(this.#heartbeatTimer);
    }
  }

  async #runCall(message) {
    const { kind, request, firstSentAtMs } = message;
    if (kind === "write" || kind === "queue" || kind === "commit") return this.#runWrite(message);
    if (kind === "delete") {
      if (message.discardWrites || !this.#writeQueue.hasWaitingWrite()) return (this.#deletion = this.#deleteReplica(message));
      return { error: formatError("InvalidArgument", "a write is waiting to enter the outbox; wait for it, or ask to discard the writes") };
    }
    if (kind === "begin") return this.#beginAttempt(message);
    if (kind === "close" || kind === "unfollow") {
      this.#handleWatches.get(message.handle)?.abort();
      return { result: "null" };
    }
    if (kind === "read") return this.#scheduler.runRead(request);
    if (kind === "follow") {
      this.#watchHandle(message, () => this.#followers.removeFollower(message.handle));
      return this.#followers.waitForEvents(message);
    }
    if (kind === "status") return { result: JSON.stringify(this.#getStatus()) };
    const reply = await this.#scheduler.runCall(request);
    if (kind !== "edit" || !firstSentAtMs || !reply.error) return reply;
    const { error, message: cause } = JSON.parse(reply.error);
    // These are the errors of a resolution, retry or discard that has been applied already.
    if (error !== "Conflict" && error !== "InvalidArgument") return reply;
    const failure = formatError("Unavailable", `an earlier owner may have applied the call, whose repetition failed: ${cause}`);
    return { error: extendRequest(failure, { may_be_applied: true }) };
  }

  /** After a success, this worker keeps the lock until its page has seen the message, so that no other creates new files. */
  async #deleteReplica({ epoch, tabId, callId, discardWrites }) {
    const request = JSON.stringify({ discardWrites, isOffline: this.#isOffline() });
    await this.#stopCalls();
    const { error } = await startCall(request, { isDeletion: true }).reply;
    if (error) {
      this.#callers.sendReply(tabId, { epoch, callId, error });
      return this.onEngineLoss();
    }
    await deleteFiles();
    this.channel.postMessage({ type: "deleted" });
  }

  /** Calls `closeHandle` when the tab closes its `handle`, or is itself closed or frozen. */
  #watchHandle({ tabId, handle }, closeHandle) {
    if (this.#handleWatches.has(handle)) return;
    const watch = this.#callers.watchTab(tabId);
    this.#handleWatches.set(handle, watch);
    watch.signal.addEventListener("abort", () => {
      this.#handleWatches.delete(handle);
      closeHandle();
    });
  }

  async #beginAttempt(message) {
    const { handle, request } = message;
    this.#watchHandle(message, () => this.#scheduler.runCall(JSON.stringify({ method: "closeTransaction", handle })));
    await this.#writeQueue.waitForStoredWrites();
    if (this.#handleWatches.has(handle)) return this.#scheduler.runCall(request);
    return { error: formatError("Unavailable", "the tab was frozen before its transaction began") };
  }

  async #runWrite(message) {
    const { kind, tabId, mayQueue } = message;
    const cause = "the browser may evict queued writes; open with allowEvictableOutbox to accept that";
    if (!mayQueue && (kind === "queue" || this.#isOffline()) && !this.#writeQueue.mayBeStored(message)) {
      return this.#writeQueue.refuseWrite(message, formatError("StorageNotPersistent", cause));
    }
    const watch = this.#callers.watchTab(tabId);
    const reply = await this.#writeQueue.runWrite(message, {
      hasStopped: () => watch.signal.aborted,
      // Until the write is stored, later ones wait for it.
      refreshToken: (isStored) => this.#callers.refreshToken(message, watch.signal, isStored ? undefined : this.timeoutMs),
    });
    if (reply.isRefusalKept) this.#releaseRefusal(message, watch);
    else watch.abort();
    const { status, is_queued: isQueued = status === "queued" } = JSON.parse(reply.result ?? reply.error);
    if (isQueued && (await areFilesDeleted())) {
      // The engine may have sent the write from its memory.
      const error = formatError("Io", "the write is not stored, because the browser has deleted the replica's files");
      return { error: extendRequest(error, { may_be_applied: true }), areFilesLost: true };
    }
    if (mayQueue || status !== "queued") return reply;
    return { error: extendRequest(formatError("Unavailable", `the write stays queued, but ${cause}`), { is_queued: true, may_be_applied: true }) };
  }

  async #releaseRefusal({ request }, watch) {
    const { transactionId } = JSON.parse(request);
    await waitForAbort(watch.signal, REFUSAL_TIMEOUT_MS);
    watch.abort();
    await this.#scheduler.runCall(JSON.stringify({ method: "releaseRefusal", transactionId }));
    this.#reportStatus();
  }

  handleTokenReply(message) {
    this.#callers.handleTokenReply(message);
  }

  #getStatus() {
    const status = JSON.parse(getEngineStatus());
    return { ...status, data_version: `${this.#epoch}/${status.data_version}` };
  }

  scheduleStatusReport() {
    this.#statusTimer ??= setTimeout(() => this.#reportStatus(), STATUS_INTERVAL_MS);
  }

  #reportStatus() {
    clearTimeout(this.#statusTimer);
    this.#statusTimer = undefined;
    if (!this.#isOpen) return;
    const status = this.#getStatus();
    const comparedStatus = JSON.stringify(status, (name, value) => (TRAFFIC_FIELDS.includes(name) ? undefined : value));
    if (comparedStatus !== this.#lastStatus) this.channel.postMessage({ type: "change", status: JSON.stringify(status) });
    this.#lastStatus = comparedStatus;
  }
}
