// Loads the WebAssembly module, and runs its calls. `src/calls.rs` lists them.

import initializeModule from "../wasm/lazypage.js";
import { HAS_JSPI, initializeCoroutines, startCoroutine } from "./coroutines.js";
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
 */
export function startCall(request) {
  const id = (nextCallId = (nextCallId + 1) | 0);
  const call = { request, isStored: false };
  calls.set(id, call);
  call.stored = new Promise((resolve) => (call.resolveStored = resolve));
  call.reply = startCoroutine(id).then(() => call.outcome).finally(() => {
    reportStored(id);
    calls.delete(id);
  });
  return call;
}

export async function waitForCalls() {
  while (calls.size > 0) await Promise.all([...calls.values()].map((call) => call.reply));
}

// The module imports the following functions.

export const getRequest = (id) => calls.get(id).request;

export function reportStored(id) {
  const call = calls.get(id);
  call.isStored = true;
  call.resolveStored();
}

export function reportOutcome(id, isError, text) {
  calls.get(id).outcome = isError ? { error: text } : { result: text };
  reportStored(id);
}
