// Each tab starts this worker. The one that holds the replica's Web Lock is the owner: it opens the
// files and answers the calls of all tabs. It does not depend on its page's main thread.
//
// Messages on the replica's BroadcastChannel:
//   hello       A tab asks for the owner.
//   owner       The owner announces its random epoch. Tabs send their state and unanswered calls again.
//   call        Runs only if it names the current epoch, and comes from the owner's user.
//   heartbeat   The owner is still running calls.
//   state       The token and the offline switch. Every worker keeps them, in case it becomes the owner.
//   change      The owner's status has changed.
//   deleted     The replica is deleted. Every tab closes its handle.
//   tokenReply  Answers a `tokenRequest`.
// A channel of the calling tab carries replies, and the `tokenRequest` of a write whose token has expired.
// After a reply with `isRefusalKept`, the tab sends the call again: see `crates/api/src/write.rs`.

import { closeEngine, listFileNames, openEngine } from "../wasm/lazypage.js";
import { getTabLockName } from "./callers.js";
import { formatError } from "./encoding.js";
import { loadEngine } from "./engine.js";
import { closeFiles, openFiles } from "./host.js";
import { OUTBOX_PRINCIPAL_NAME } from "./outbox-principal.js";
import { Owner } from "./owner.js";
import { SharedState } from "./shared-state.js";
import { STARTED_WRITES_NAME } from "./started-writes.js";
import { WRITE_LOG_NAME } from "./write-log.js";

/** Releases the files, and tells the page, which terminates the worker and so releases the lock. */
function stopWorker(message) {
  closeFiles();
  postMessage(message);
  close();
}

function startWorker({ name, tabId, settings, stateMessage }) {
  const state = new SharedState(stateMessage.state);
  state.applyMessage(stateMessage);
  const channel = new BroadcastChannel(`lazypage:${name}`);
  let owner;
  channel.onmessage = ({ data }) => {
    if (data.type === "state") {
      state.applyMessage(data);
      owner?.applyState();
    }
    if (data.type === "deleted") close();
    if (data.type === "hello") owner?.announceOwnership();
    if (data.type === "call") owner?.handleCall(data);
    if (data.type === "tokenReply") owner?.handleTokenReply(data);
  };
  const handleTrap = () => stopWorker({ type: "crashed" });
  onerror = onunhandledrejection = handleTrap;
  onmessage = async () => {
    await owner?.close().then(closeEngine);
    stopWorker({ type: "closed" });
  };
  const fail = (error) => stopWorker({ type: "failed", error: typeof error === "string" ? error : formatError("Io", String(error)) });
  // Loaded in advance, so that a takeover is quick and works offline.
  const loading = loadEngine(() => owner?.scheduleStatusReport()).catch(fail);
  const holdLock = async () => {
    await loading;
    await openFiles(name, [...listFileNames(), WRITE_LOG_NAME, STARTED_WRITES_NAME, OUTBOX_PRINCIPAL_NAME], settings.timeoutMs);
    openEngine(JSON.stringify({ ...settings, token: state.values.token }));
    owner = new Owner(channel, state, settings.timeoutMs, handleTrap);
    await owner.open();
    await new Promise(() => {});
  };
  const holdTabLock = () => new Promise(() => postMessage({ type: "started" }));
  navigator.locks.request(getTabLockName(tabId), holdTabLock).catch(fail);
  navigator.locks.request(`lazypage:${name}`, holdLock).catch(fail);
}

onmessage = ({ data }) => startWorker(data);
