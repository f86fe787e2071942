// Schedules a replica's calls on the addon's threads.
//
// Invariants:
// - Writes enter the outbox in the order of their calls.
// - Calls that wait for the network never occupy all threads of reads, or of an open transaction.

import { getEventListeners } from "node:events";
import { decodeJson, formatError } from "../encoding.js";
import { Followers } from "../followers.js";
import { Scheduler } from "../scheduler.js";
import { Semaphore } from "../semaphore.js";
import { AddonCalls } from "./addon.js";
import { checkOutsideCallback, runInCallbackScope } from "./callback-scope.js";
import { tryInlineQuery } from "./inline-queries.js";

/** Each running call holds a thread. */
const [MAX_LOCAL_READ_COUNT, MAX_WRITE_COUNT, MAX_OTHER_COUNT] = [4, 64, 16];
/** The calls that wait for an open transaction. */
const WRITER_KINDS = ["write", "queue", "begin"];
const STATUS_INTERVAL_MS = 100;
const CLOSED_REPLY = { error: formatError("Unavailable", "the call has not started") };
/** The calls that never wait for the network, or whose number is limited by others. */
const UNLIMITED_METHODS = ["runStatements", "finishAttempt", "markRefusalsReported", "listOutbox"];

export class NativeChannel {
  #calls;
  #scheduler = new Scheduler((request) => this.#startCall(request));
  #followers = new Followers((request) => this.#calls.startCall("startCall", request), (events) => this.#handleEvents(events));
  #localReads = new Semaphore(MAX_LOCAL_READ_COUNT);
  #writes = new Semaphore(MAX_WRITE_COUNT);
  #otherCalls = new Semaphore(MAX_OTHER_COUNT);
  /** One write at a time is on its way into the outbox, and one transaction at a time waits for its first attempt. */
  #writeOrder = new Semaphore(1);
  #transactionOrder = new Semaphore(1);
  /** The handles of the transactions that have begun. */
  #transactionHandles = new Set();
  /** The reply to `open`, until it has succeeded. */
  #opening;
  /** Resolves once the latest change of the offline switch is in effect. Absent if it is now. */
  #offlineChange;
  #isOffline;
  #connectionError = null;
  #lastStatus;
  #statusTimer;
  #closing;

  /** `replica.js` describes the options. */
  constructor({ settings, directory, handleSettings, state: { token, isOffline }, callTimeoutMs, refreshToken, onChange, eventTarget }) {
    this.callTimeoutMs = callTimeoutMs;
    this.onChange = onChange;
    this.eventTarget = eventTarget;
    this.#isOffline = isOffline;
    this.#calls = new AddonCalls(refreshToken);
    this.#opening = this.#calls.open({ ...settings, token, replica: { directory, cacheBytes: settings.cacheBytes, isOffline, handleSettings } });
  }

  tryQuery(sql, parameters, confirmedOnly, needsReadToken, isIsolated) {
    return this.#closing || this.#offlineChange ? undefined : tryInlineQuery(this.#calls.native, sql, parameters, confirmedOnly, needsReadToken, isIsolated);
  }

  runCallback(callback) {
    return runInCallbackScope(this, callback);
  }

  /** Resolves to the decoded result of the call `message`. */
  async sendCall(message) {
    if (WRITER_KINDS.includes(message.kind)) checkOutsideCallback(this);
    const { result, error } = await (this.#opening ? this.#finishOpening() : this.#runCall(message));
    const value = decodeJson(error ?? result);
    if (message.kind !== "status") this.#scheduleStatusReport();
    if (error) {
      if (value.error === "Unavailable" && this.#closing) value.message = `the replica is closed (${value.message})`;
      else if (value.error === "Unavailable") this.#connectionError = value.message;
      throw this.#calls.createError(value);
    }
    if (message.kind === "status") return { ...value, connectionError: this.#connectionError };
    if (value?.committed || value?.status === "committed" || value?.pagesFetched) this.#connectionError = null;
    return value;
  }

  /** Opening checks the settings, which is the first call's only purpose. */
  async #finishOpening() {
    const reply = await this.#opening;
    this.#opening = undefined;
    return reply;
  }

  #runCall(message) {
    if (this.#closing) return CLOSED_REPLY;
    const { kind, method, request, handle } = message;
    const deadlineMs = performance.now() + this.callTimeoutMs;
    /** For a call that may have waited for its turn. */
    const startCall = (onStored) => {
      if (performance.now() < deadlineMs) return this.#startCall(request, onStored);
      return { error: formatError("Unavailable", `earlier calls have delayed this one for ${this.callTimeoutMs} ms`) };
    };
    if (kind === "write" || kind === "queue") return this.#runWrite(kind, startCall);
    if (kind === "commit") return this.#finishWrite(this.#startCall(request));
    if (kind === "begin") return this.#beginAttempt(handle, startCall);
    if (kind === "close") {
      this.#transactionHandles.delete(handle);
      return this.#startCall(JSON.stringify({ method: "closeTransaction", handle }));
    }
    if (kind === "read") return this.#scheduler.runRead(request, (localRequest) => this.#localReads.runTask(() => this.#startCall(localRequest)), startCall);
    if (kind === "follow") return this.#followers.waitForEvents(message);
    if (kind === "unfollow") return this.#followers.removeFollower(handle);
    if (kind === "status" || UNLIMITED_METHODS.includes(method)) return this.#startCall(request);
    return this.#otherCalls.runTask(startCall);
  }

  async #startCall(request, onStored = undefined) {
    if (this.#offlineChange) await this.#offlineChange;
    return this.#closing ? CLOSED_REPLY : this.#calls.startCall("startCall", request, onStored);
  }

  async #runWrite(kind, startCall) {
    let reply;
    const storeWrite = (onStored) => {
      // A queued write waits for no outcome, so it needs no permit.
      reply = Promise.resolve(kind === "queue" ? startCall() : this.#writes.runTask(() => startCall(onStored)));
      reply.then(onStored, onStored);
    };
    await this.#writeOrder.runTask(() => new Promise(storeWrite));
    return kind === "queue" ? reply : this.#finishWrite(reply);
  }

  async #finishWrite(pendingReply) {
    const reply = await pendingReply;
    // Closing takes the replica offline, which must not turn a commit into a queued write unnoticed.
    if (this.#closing && reply.result && JSON.parse(reply.result).status === "queued") {
      return { error: JSON.stringify({ error: "Unavailable", message: "the write stays queued", is_queued: true, may_be_applied: true }) };
    }
    this.#scheduler.finishWrites();
    return reply;
  }

  /** A transaction that runs again keeps its position. */
  async #beginAttempt(handle, startCall) {
    if (this.#transactionHandles.has(handle)) return startCall();
    this.#transactionHandles.add(handle);
    const storedWrites = this.#writeOrder.runTask(() => {});
    return this.#transactionOrder.runTask(() => storedWrites.then(() => startCall()));
  }

  /** Changes the token or the offline switch. */
  updateState({ token = undefined, isOffline = undefined }) {
    if (this.#closing) return;
    if (token !== undefined) this.#calls.setToken(token);
    if (isOffline !== undefined) this.#setOffline((this.#isOffline = isOffline)).then(() => this.#scheduleStatusReport());
  }

  #setOffline(isOffline) {
    const applyChange = async () => {
      await this.#calls.startCall("startCall", JSON.stringify({ method: "setOffline", isOffline }));
      if (this.#offlineChange === change) this.#offlineChange = undefined;
    };
    const change = (this.#offlineChange ?? Promise.resolve()).then(applyChange);
    return (this.#offlineChange = change);
  }

  #handleEvents(events) {
    for (const { type, error } of events) {
      if (type === "synced") this.#connectionError = null;
      if (error?.error === "Unavailable") this.#connectionError = error.message;
    }
    this.#scheduleStatusReport();
  }

  #scheduleStatusReport() {
    if (this.#closing || this.#statusTimer || getEventListeners(this.eventTarget, "change").length === 0) return;
    this.#statusTimer = setTimeout(() => this.#reportStatus(), STATUS_INTERVAL_MS);
  }

  async #reportStatus() {
    this.#statusTimer = undefined;
    const status = await this.sendCall({ kind: "status", request: '{"method":"getStatus"}' }).catch(() => undefined);
    if (!status) return;
    const comparedStatus = JSON.stringify({ ...status, bytesDown: 0, bytesUp: 0, roundTrips: 0 });
    if (comparedStatus !== this.#lastStatus) this.onChange(status);
    this.#lastStatus = comparedStatus;
  }

  isClosed() {
    return Boolean(this.#closing);
  }

  /** Only `close` ends this channel. */
  getFailure() {
    return undefined;
  }

  /** Fails the calls that wait, and resolves once the directory is free. */
  async close() {
    await (this.#closing ??= this.#stopCalls().then(() => this.#calls.close()));
  }

  /** Closes the replica, releases its leases and deletes its files. */
  async deleteReplica(discardWrites) {
    const deleteFiles = () => this.#calls.close({ discardWrites, isOffline: this.#isOffline });
    const { error } = this.#closing ? { error: formatError("Unavailable", "the replica is closed") } : await (this.#closing = this.#stopCalls().then(deleteFiles));
    if (error) throw this.#calls.createError(decodeJson(error));
  }

  #stopCalls() {
    clearTimeout(this.#statusTimer);
    this.#scheduler.stop();
    this.#calls.native.finishTokenRefresh(null);
    return Promise.all([this.#followers.stop(), this.#setOffline(true)]);
  }
}
