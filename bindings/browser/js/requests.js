// The module's HTTP requests. `src/transport.rs` is the other half.

import { receiveBytes, receiveEnd } from "../wasm/lazypage.js";

/** `fetch` reports no progress of an upload, so the first timeout allows for this uplink. */
const MIN_UPLOAD_BYTES_PER_MS = 8;
/** A browser has this many connections to an HTTP/1.1 server, and a further request waits for one. */
const MAX_CONNECTION_COUNT = 6;
/** Each open request holds this shared lock, since the workers of all volumes share those connections. */
const REQUEST_LOCK_NAME = "lazypage-request";

/** By request id. */
const controllers = new Map();
/** The bytes of the requests that have no reply yet, which share the uplink. */
let uploadBytes = 0;
let onRequestEvent = () => {};

/** `listener` is called after the module has received bytes, or the end of a reply. */
export function setRequestListener(listener) {
  onRequestEvent = listener;
}

/**
 * Posts `body`, and reports "timeout" after `timeoutMs` without a byte of the reply. If the reply has
 * not begun and a connection is free, the request then stays open for twice that time.
 */
export function startRequest(id, url, body, timeoutMs) {
  const controller = new AbortController();
  controllers.set(id, controller);
  runRequest(id, url, body.slice(), timeoutMs, controller);
}

export function abortRequest(id) {
  controllers.get(id)?.abort();
  controllers.delete(id);
}

/** Holds `REQUEST_LOCK_NAME` until `signal` is aborted. */
function holdRequestLock(signal) {
  const aborted = new Promise((resolve) => signal.addEventListener("abort", resolve));
  navigator.locks.request(REQUEST_LOCK_NAME, { mode: "shared" }, () => aborted).catch(() => {});
}

async function hasFreeConnection() {
  const { held } = await navigator.locks.query();
  return held.filter(({ name }) => name === REQUEST_LOCK_NAME).length < MAX_CONNECTION_COUNT;
}

async function runRequest(id, url, body, timeoutMs, controller) {
  let timer, cause;
  const restartTimer = (delayMs, onTimeout = () => controller.abort("timeout")) => {
    clearTimeout(timer);
    timer = setTimeout(onTimeout, delayMs);
  };
  const reportOverdueReply = async () => {
    const expiredTimer = timer;
    const mayStayOpen = await hasFreeConnection().catch(() => false);
    // Meanwhile, the reply may have begun or the request may have ended.
    if (timer !== expiredTimer || controller.signal.aborted) return;
    if (!mayStayOpen) return controller.abort("timeout");
    restartTimer(2 * timeoutMs);
    receiveEnd(id, "timeout");
    onRequestEvent();
  };
  holdRequestLock(controller.signal);
  uploadBytes += body.length;
  restartTimer(timeoutMs + uploadBytes / MIN_UPLOAD_BYTES_PER_MS, reportOverdueReply);
  try {
    // Without a Content-Type, the request needs no CORS preflight.
    const request = fetch(url, { method: "POST", body, signal: controller.signal });
    const response = await request.finally(() => (uploadBytes -= body.length));
    if (response.status !== 200) throw `HTTP status ${response.status}`;
    const reader = response.body.getReader();
    for (restartTimer(timeoutMs); ; restartTimer(timeoutMs)) {
      const { done, value } = await reader.read();
      if (done) break;
      receiveBytes(id, value);
      onRequestEvent();
    }
    cause = "the reply ended before its last frame";
  } catch (error) {
    cause = String(controller.signal.reason ?? error);
  }
  clearTimeout(timer);
  abortRequest(id);
  receiveEnd(id, cause);
  onRequestEvent();
}
