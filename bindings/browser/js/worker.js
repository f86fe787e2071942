// Each tab starts this worker. The one that holds the replica's Web Lock is the owner: it opens the
// files and answers the calls of all tabs. It does not depend on its page's main thread.
//
// Messages on the replica's BroadcastChannel:
//   hello   A tab asks for the owner.
//   owner   The owner announces its random epoch. Tabs send their unanswered calls again.
//   call    Runs only if it names the current epoch, so each owner runs a call at most once.
//   state   The token, or the offline switch. Every worker keeps them, in case it becomes the owner.
//   change  The owner's status after a call that changed it.
// Replies go to a channel of the calling tab.

import initializeModule, { Engine, listFileNames } from "../wasm/lazypage.js";
import { closeFiles, openFiles } from "./host.js";

const MAX_REPLY_CHANNEL_COUNT = 64;
const PING_TIMEOUT_MS = 5000;
const formatError = (error, message) => JSON.stringify({ error, message });

class Owner {
  #epoch = crypto.randomUUID();
  #replyChannels = new Map();
  #lastStatus;

  constructor(engine, channel, state) {
    this.engine = engine;
    this.channel = channel;
    this.state = state;
  }

  announceOwnership() {
    this.channel.postMessage({ type: "owner", epoch: this.#epoch });
    this.channel.postMessage({ type: "state", state: { isOffline: this.state.isOffline } });
  }

  handleCall({ epoch, tabId, callId, call, isWrite, mayQueue }) {
    if (epoch !== this.#epoch) return;
    const isOffline = this.state.isOffline || !navigator.onLine;
    const reply = { callId };
    try {
      this.engine.configure(this.state.token, isOffline);
      if (isWrite && isOffline && !mayQueue) {
        const message = "the browser may evict queued writes; open with allowEvictableOutbox to accept that";
        throw formatError("StorageNotPersistent", message);
      }
      reply.result = this.engine.runCall(call);
    } catch (error) {
      // Anything but a string is a trap, after which the module's memory cannot be trusted.
      reply.error = typeof error === "string" ? error : formatError("Internal", String(error));
      if (typeof error !== "string") {
        this.#sendReply(tabId, reply);
        return stopWorker({ type: "crashed" });
      }
    }
    // A page that is closing aborts its worker's requests. Such a call is left to the next owner.
    if (reply.error?.includes('"Unavailable"')) confirmPageIsOpen().then(() => this.#sendReply(tabId, reply));
    else this.#sendReply(tabId, reply);
    if (isWrite) this.engine.runCall('{"method":"finishWrites"}');
    const status = this.engine.runCall('{"method":"getStatus"}');
    if (status !== this.#lastStatus) this.channel.postMessage({ type: "change", status });
    this.#lastStatus = status;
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

/** Resolves when the page has answered a ping, or has been too busy to. */
function confirmPageIsOpen() {
  const { port1, port2 } = new MessageChannel();
  postMessage({ type: "ping", port: port2 }, [port2]);
  return new Promise((resolve) => {
    port1.onmessage = resolve;
    setTimeout(resolve, PING_TIMEOUT_MS);
  }).finally(() => port1.close());
}

/** Releases the files, and tells the page, which terminates the worker and so releases the lock. */
function stopWorker(message) {
  closeFiles();
  postMessage(message);
  close();
}

function startWorker({ name, settings, state }) {
  const channel = new BroadcastChannel(`lazypage:${name}`);
  let owner;
  channel.onmessage = ({ data }) => {
    if (data.type === "state") Object.assign(state, data.state);
    if (data.type === "hello") owner?.announceOwnership();
    if (data.type === "call") owner?.handleCall(data);
  };
  onerror = () => stopWorker({ type: "crashed" });
  onmessage = () => {
    owner?.engine.free();
    stopWorker({ type: "closed" });
  };
  channel.postMessage({ type: "hello" });
  // Loaded in advance, so that a takeover is quick and works offline.
  const loading = initializeModule();
  const holdLock = async () => {
    await loading;
    await openFiles(name, listFileNames(), settings.timeoutMs);
    owner = new Owner(new Engine(JSON.stringify({ ...settings, token: state.token })), channel, state);
    owner.announceOwnership();
    await new Promise(() => {});
  };
  navigator.locks.request(`lazypage:${name}`, holdLock).catch((error) => {
    stopWorker({ type: "failed", error: typeof error === "string" ? error : formatError("Io", String(error)) });
  });
}

onmessage = ({ data }) => startWorker(data);
