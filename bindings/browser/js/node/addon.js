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
  #refreshToken;
  #token;
  /** The `cause` of the last refresh, if that has failed. */
  #tokenFailure;

  /** `refreshToken`, if given, must lead to a call of `setToken`. */
  constructor(refreshToken) {
    this.#refreshToken = refreshToken;
    addon ??= loadAddon();
    this.native = new addon.NativeVolume((callId, type, text) => {
      if (type === "tokenRequest") return void this.#answerTokenRequest();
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

  /** `bindings/node/src/open.rs` describes `settings`. */
  open(settings) {
    return this.startCall("open", JSON.stringify({ ...settings, canRefreshToken: Boolean(this.#refreshToken) }));
  }

  setToken(token) {
    this.native?.setToken((this.#token = token));
  }

  async #answerTokenRequest() {
    this.#tokenFailure = await this.#refreshToken().then(() => undefined, (cause) => ({ cause }));
    this.native?.finishTokenRefresh(this.#tokenFailure ? null : this.#token);
  }

  /** Returns the exception for the decoded `error` of a call. */
  createError(error) {
    return new LazypageError({ ...error, ...(error.error === "TokenExpired" && this.#tokenFailure) });
  }

  /** Waits for the running calls, and closes the replica's files. With `deletion`, it also deletes them. Resolves to that reply. */
  async close(deletion = undefined) {
    while (this.#calls.size > 0) await Promise.all([...this.#calls.values()].map((call) => call.reply));
    const reply = await this.startCall("close", JSON.stringify(deletion));
    clearInterval(this.#keepAliveTimer);
    // The addon holds the listener, which holds this object.
    this.native = undefined;
    return reply;
  }
}
