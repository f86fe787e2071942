// Each tab starts this worker. The one that holds the replica's Web Lock is the owner: it opens the
// files and answers the calls of all tabs. It does not depend on its page's main thread.
//
// Messages on the replica's BroadcastChannel:
//   hello      A tab asks for the owner.
//   owner      The owner announces its random epoch. Tabs send their unanswered calls again.
//   call       Runs only if it names the current epoch, so each owner runs a call at most once.
//   heartbeat  The owner is still running calls.
//   state      The token, or the offline switch. Every worker keeps them, in case it becomes the owner.
//   change     The owner's status has changed.
// Replies go to a channel of the calling tab.

import { closeEngine, listFileNames, openEngine } from "../wasm/lazypage.js";
import { formatError } from "./encoding.js";
import { loadEngine } from "./engine.js";
import { closeFiles, openFiles } from "./host.js";
import { Owner } from "./owner.js";
import { WRITE_LOG_NAME } from "./write-log.js";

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
    if (data.type === "state") {
      Object.assign(state, data.state);
      owner?.applyState();
    }
    if (data.type === "hello") owner?.announceOwnership();
    if (data.type === "call") owner?.handleCall(data);
  };
  const handleTrap = () => stopWorker({ type: "crashed" });
  onerror = onunhandledrejection = handleTrap;
  onmessage = async () => {
    await owner?.close().then(closeEngine);
    stopWorker({ type: "closed" });
  };
  channel.postMessage({ type: "hello" });
  const fail = (error) => stopWorker({ type: "failed", error: typeof error === "string" ? error : formatError("Io", String(error)) });
  // Loaded in advance, so that a takeover is quick and works offline.
  const loading = loadEngine(() => owner?.scheduleStatusReport()).catch(fail);
  const holdLock = async () => {
    await loading;
    await openFiles(name, [...listFileNames(), WRITE_LOG_NAME], settings.timeoutMs);
    openEngine(JSON.stringify({ ...settings, token: state.token }));
    owner = new Owner(channel, state, handleTrap);
    await owner.open();
    await new Promise(() => {});
  };
  navigator.locks.request(`lazypage:${name}`, holdLock).catch(fail);
}

onmessage = ({ data }) => startWorker(data);
