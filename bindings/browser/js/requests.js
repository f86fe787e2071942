// The module's HTTP requests. `src/transport.rs` is the other half.

import { receiveBytes, receiveEnd } from "../wasm/lazypage.js";

/** `fetch` reports no progress of an upload, so the first timeout allows for this uplink. */
const MIN_UPLOAD_BYTES_PER_MS = 8;

/** By request id. */
const controllers = new Map();
/** The bytes of the requests that have no reply yet, which share the uplink. */
let uploadBytes = 0;
let onRequestEvent = () => {};

/** `listener` is called after the module has received bytes, or the end of a reply. */
export function setRequestListener(listener) {
  onRequestEvent = listener;
}

/** Posts `body`, and fails with "timeout" after `timeoutMs` without a byte of the reply. */
export function startRequest(id, url, body, timeoutMs) {
  const controller = new AbortController();
  controllers.set(id, controller);
  runRequest(id, url, body.slice(), timeoutMs, controller);
}

export function abortRequest(id) {
  controllers.get(id)?.abort();
  controllers.delete(id);
}

async function runRequest(id, url, body, timeoutMs, controller) {
  let timer, cause;
  const restartTimer = (delayMs) => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort("timeout"), delayMs);
  };
  uploadBytes += body.length;
  restartTimer(timeoutMs + uploadBytes / MIN_UPLOAD_BYTES_PER_MS);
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
