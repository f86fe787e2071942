// The owner's side of the tabs that make calls: replies, whether a tab is running, and token refreshes.

const MAX_REPLY_CHANNEL_COUNT = 64;

/** A tab's worker holds this lock. It is terminated when the tab is closed or frozen. */
export const getTabLockName = (tabId) => `lazypage-tab:${tabId}`;

export class Callers {
  #replyChannels = new Map();
  #watches = new Set();
  /** Each ends the wait for a token, by tab id and call id. */
  #tokenWaits = new Map();

  sendReply(tabId, reply) {
    if (!this.#replyChannels.has(tabId)) {
      if (this.#replyChannels.size >= MAX_REPLY_CHANNEL_COUNT) {
        for (const channel of this.#replyChannels.values()) channel.close();
        this.#replyChannels.clear();
      }
      this.#replyChannels.set(tabId, new BroadcastChannel(`lazypage-tab:${tabId}`));
    }
    this.#replyChannels.get(tabId).postMessage(reply);
  }

  /** Returns a controller that is aborted when the tab is closed or frozen. Aborting it ends the watch. */
  watchTab(tabId) {
    const controller = new AbortController();
    const { signal } = controller;
    this.#watches.add(controller);
    signal.onabort = () => this.#watches.delete(controller);
    navigator.locks.request(getTabLockName(tabId), { mode: "shared", signal }, () => controller.abort()).catch(() => {});
    return controller;
  }

  /** For an owner that is closing, and will answer no tab. */
  abortWatches() {
    for (const controller of this.#watches) controller.abort();
  }

  /** Asks the tab to call its `refreshToken`. Resolves to whether it has set a token within `timeoutMs`, if that is given. */
  async refreshToken({ tabId, callId }, stopSignal, timeoutMs) {
    if (stopSignal.aborted) return false;
    const key = `${tabId}/${callId}`;
    this.sendReply(tabId, { type: "tokenRequest", requestedCallId: callId });
    const isRefreshed = await waitForAbort(stopSignal, timeoutMs, (resolve) => this.#tokenWaits.set(key, resolve));
    this.#tokenWaits.delete(key);
    return isRefreshed === true;
  }

  handleTokenReply({ tabId, callId, isRefreshed }) {
    this.#tokenWaits.get(`${tabId}/${callId}`)?.(isRefreshed);
  }
}

/** Resolves when `signal` is aborted, after `timeoutMs` if that is given, or through the function that `receiveResolver` gets. */
export function waitForAbort(signal, timeoutMs, receiveResolver = undefined) {
  const listener = new AbortController();
  let timer;
  return new Promise((resolve) => {
    if (signal.aborted) resolve();
    signal.addEventListener("abort", () => resolve(), { signal: listener.signal });
    if (timeoutMs !== undefined) timer = setTimeout(resolve, timeoutMs);
    receiveResolver?.(resolve);
  }).finally(() => {
    listener.abort();
    clearTimeout(timer);
  });
}
