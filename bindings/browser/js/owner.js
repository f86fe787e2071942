// The worker that holds the replica: it answers the calls of all tabs, and reports changes.

import { getEngineStatus, setEngineToken } from "../wasm/lazypage.js";
import { extendRequest, formatError } from "./encoding.js";
import { startCall, waitForCalls } from "./engine.js";
import { Scheduler } from "./scheduler.js";

const MAX_REPLY_CHANNEL_COUNT = 64;
/** The shortest interval between the reports of a transfer's progress. */
const STATUS_INTERVAL_MS = 100;
const HEARTBEAT_INTERVAL_MS = 1000;
/** These change with every keep-alive of a subscription, and cause no `change` event. */
const TRAFFIC_FIELDS = ["bytes_down", "bytes_up", "round_trips"];

export class Owner {
  #epoch = crypto.randomUUID();
  #scheduler = new Scheduler(() => this.#reportEdit());
  #replyChannels = new Map();
  #editCount = 0;
  #lastStatus;
  #statusTimer;
  #heartbeatTimer;
  #runningCallCount = 0;
  #isOpen = false;
  #isEngineOffline = false;
  /** Resolves once `#isEngineOffline` is in effect. */
  #offlineChange = Promise.resolve();

  /** `onTrap` is called after a trap, when the module's memory cannot be trusted. */
  constructor(channel, state, onTrap) {
    this.channel = channel;
    this.state = state;
    this.onTrap = onTrap;
  }

  async open() {
    await this.#configureEngine(true);
    await this.#scheduler.recoverWrites();
    this.#isOpen = true;
    this.announceOwnership();
  }

  /** Ends the running calls without answering them, so that the tabs send them to the next owner. */
  async close() {
    this.#isOpen = false;
    this.#scheduler.stop();
    await this.#configureEngine(true);
    await waitForCalls();
  }

  announceOwnership() {
    if (!this.#isOpen) return;
    this.channel.postMessage({ type: "owner", epoch: this.#epoch });
    this.channel.postMessage({ type: "state", state: { isOffline: this.state.isOffline } });
  }

  #isOffline() {
    return this.state.isOffline || !navigator.onLine;
  }

  #configureEngine(isOffline) {
    setEngineToken(this.state.token);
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

  async handleCall({ epoch, tabId, callId, kind, request, mayQueue, isResent }) {
    if (epoch !== this.#epoch || !this.#isOpen) return;
    if (this.#runningCallCount++ === 0) {
      this.#heartbeatTimer = setInterval(() => this.channel.postMessage({ type: "heartbeat" }), HEARTBEAT_INTERVAL_MS);
    }
    try {
      await this.applyState();
      if (!this.#isOpen) return;
      const reply = await this.#runCall(kind, isResent ? extendRequest(request, { isResent }) : request, mayQueue);
      if (!this.#isOpen) return;
      this.#sendReply(tabId, { callId, ...reply });
      if (kind === "edit") this.#reportEdit();
      else this.#reportStatus();
      if (kind === "write") this.#scheduler.runCall('{"method":"finishWrites"}');
      if (kind === "queue" || kind === "edit") this.#scheduler.uploadIfSubscribed();
    } catch (error) {
      this.#sendReply(tabId, { callId, error: formatError("Internal", String(error)) });
      this.onTrap();
    } finally {
      if (--this.#runningCallCount === 0) clearInterval(this.#heartbeatTimer);
    }
  }

  async #runCall(kind, request, mayQueue) {
    if (!mayQueue && (kind === "queue" || (kind === "write" && this.#isOffline()))) {
      const message = "the browser may evict queued writes; open with allowEvictableOutbox to accept that";
      return { error: formatError("StorageNotPersistent", message) };
    }
    if (kind === "write" || kind === "queue") return this.#scheduler.runWrite(request);
    if (kind === "read") return this.#scheduler.runRead(request);
    if (kind === "snapshotWait") return this.#scheduler.runSnapshotWait(request);
    if (kind === "status") return { result: JSON.stringify(this.#getStatus()) };
    return this.#scheduler.runCall(request);
  }

  #getStatus() {
    const status = JSON.parse(getEngineStatus());
    return { ...status, data_version: [this.#epoch, this.#editCount, status.lsn, status.refused_write_count].join("/") };
  }

  #reportEdit() {
    this.#editCount += 1;
    this.#reportStatus();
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

  #sendReply(tabId, reply) {
    if (!this.#replyChannels.has(tabId)) {
      if (this.#replyChannels.size >= MAX_REPLY_CHANNEL_COUNT) {
        for (const channel of this.#replyChannels.values()) channel.close();
        this.#replyChannels.clear();
      }
      this.#replyChannels.set(tabId, new BroadcastChannel(`lazypage-tab:${tabId}`));
    }
    this.#replyChannels.get(tabId).postMessage(reply);
  }
}
