// Runs calls in the native addon. `bindings/node/src/lib.rs` is the other half.

import { createRequire } from "node:module";
import { LazypageError } from "../encoding.js";

const MAX_TIMER_MS = 2 ** 31 - 1;

function loadAddon() {
  const platform = `${process.platform}-${process.arch}`;
  try {
    return createRequire(import.meta.url)(`../../native/${platform}.node`);
  } catch (cause) {
    throw new LazypageError({ error: "Io", message: `cannot load the addon for ${platform}: ${cause.message}`, cause });
  }
}

let addon;

export class AddonCalls {
  /** The running calls, by id. */
  #calls = new Map();
  #lastCallId = 0;
  /** Keeps the process alive while a call runs, since the addon's messages do not. */
  #keepAliveTimer;

  /** `onTokenRequest` must lead to a call of `native.finishTokenRefresh`. */
  constructor(onTokenRequest) {
    addon ??= loadAddon();
    this.native = new addon.NativeReplica((callId, type, text) => {
      if (type === "tokenRequest") return void onTokenRequest();
      const call = this.#calls.get(callId);
      call.onStored?.();
      if (type === "stored") return;
      this.#calls.delete(callId);
      if (this.#calls.size === 0) this.#keepAliveTimer.unref();
      call.resolve({ [type]: text });
    });
    this.#keepAliveTimer = setInterval(() => {}, MAX_TIMER_MS).unref();
  }

  /**
   * Calls `method` of the addon, and resolves to `{ result }` or `{ error }`, both JSON text.
   * `onStored` is called once a write is in the outbox, and when the call ends.
   */
  startCall(method, request = undefined, onStored = undefined) {
    const callId = (this.#lastCallId = (this.#lastCallId + 1) >>> 0);
    this.native[method](callId, request);
    this.#keepAliveTimer.ref();
    const call = { onStored };
    this.#calls.set(callId, call);
    return (call.reply = new Promise((resolve) => (call.resolve = resolve)));
  }

  /** Waits for the running calls, and closes the replica's files. */
  async close() {
    while (this.#calls.size > 0) await Promise.all([...this.#calls.values()].map((call) => call.reply));
    await this.startCall("close");
    clearInterval(this.#keepAliveTimer);
    // The addon holds the listener, which holds this object.
    this.native = undefined;
  }
}
