// Loads the WebAssembly module, and runs its calls. `crates/api/src/calls.rs` lists them.

import initializeModule from "../wasm/lazypage.js";
import { HAS_JSPI, initializeCoroutines, startCoroutine, wakeCoroutines } from "./coroutines.js";
import { setRequestListener } from "./requests.js";

/** The running calls, by id. */
const calls = new Map();
let nextCallId = 0;

/** `onActivity` is called whenever the status may have changed, and must not call into the module. */
export async function loadEngine(onActivity) {
  const url = HAS_JSPI ? new URL("../wasm/lazypage_bg.wasm", import.meta.url) : new URL("../wasm/lazypage_asyncify.wasm", import.meta.url);
  initializeCoroutines(await initializeModule({ module_or_path: url }), onActivity);
  setRequestListener(onActivity);
}

/**
 * Starts the call with the JSON text `request`, and runs it as far as its first wait.
 * `reply` resolves to `{ result }` or `{ error }`, both JSON text, and rejects after a trap.
 * `stored` resolves, and `isStored` is set, once a write is in the outbox or the call has ended.
 * A write has a `caller`, with `hasStopped()`, `refreshToken(isStored)` and `hasWaited`: see `src/caller.rs`.
 */
export function startCall(request, caller = {}) {
  const id = (nextCallId = (nextCallId + 1) | 0);
  const call = { request, isStored: false, hasWaited: false };
  calls.set(id, Object.assign(call, caller));
  call.stored = new Promise((resolve) => (call.resolveStored = resolve));
  call.reply = startCoroutine(id).then(() => call.outcome).finally(() => {
    reportStored(id);
    calls.delete(id);
  });
  call.hasWaited = true;
  return call;
}

export async function waitForCalls() {
  while (calls.size > 0) await Promise.all([...calls.values()].map((call) => call.reply));
}

// The module imports the following functions.

export const getRequest = (id) => calls.get(id).request;
export const isDeletion = (id) => Boolean(calls.get(id).isDeletion);

export function reportStored(id) {
  const call = calls.get(id);
  call.isStored = true;
  call.resolveStored();
}

export const reportKeptRefusal = (id) => void (calls.get(id).isRefusalKept = true);
export const hasCallerWaited = (id) => calls.get(id).hasWaited;
export const hasCallerStopped = (id) => calls.get(id).hasStopped();

export function pollTokenRefresh(id) {
  const call = calls.get(id);
  call.tokenRefresh ??= call.refreshToken(call.isStored).then((isRefreshed) => {
    call.isTokenRefreshed = isRefreshed;
    wakeCoroutines();
  });
  const { isTokenRefreshed } = call;
  if (isTokenRefreshed !== undefined) call.tokenRefresh = call.isTokenRefreshed = undefined;
  return isTokenRefreshed;
}

export function reportOutcome(id, isError, text) {
  const call = calls.get(id);
  call.outcome = isError ? { error: text, isRefusalKept: call.isRefusalKept } : { result: text };
  reportStored(id);
}
