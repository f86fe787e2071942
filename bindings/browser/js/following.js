// The application's side of `replica.watch` and `replica.subscribe`. `followers.js` is the other side.

import { LazypageError } from "./encoding.js";

const RETRY_DELAY_MS = 200;

/**
 * Passes the events of one watch or subscription to `onEvent`, until the returned object is closed.
 * `createRequest(handle)` returns the call that adds it. `onError` receives a failure that ends it.
 */
export function startFollowing(channel, { isWatch, createRequest, onEvent, onError }) {
  const handle = crypto.randomUUID();
  const request = createRequest(handle);
  let isClosed = false;
  const unfollow = () => void channel.sendCall({ kind: "unfollow", handle }).catch(() => {});
  // A listener that throws must not end the loop.
  const notify = (listener, value) => queueMicrotask(() => isClosed || listener(value));

  async function deliverEvent({ error, ...event }) {
    // The engine tries again by itself, and then reports its result.
    if (error?.error === "TokenExpired" && (await channel.tryRefreshToken?.())) return;
    if (!channel.isClosed()) notify(onEvent, { ...event, error: error && new LazypageError(error) });
  }

  async function receiveEvents() {
    for (let cursor; !isClosed && !channel.isClosed(); ) {
      try {
        const reply = await channel.sendCall({ kind: "follow", handle, request, isWatch, cursor });
        cursor = reply.cursor;
        for (const event of reply.events) await deliverEvent(event);
      } catch (error) {
        if (channel.isClosed()) break;
        if (error.kind !== "Unavailable" && error.kind !== "Internal") return notify(onError, error);
        await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      }
    }
    const failure = channel.getFailure();
    if (failure) notify(onError, failure);
  }

  if (channel.isClosed() && !channel.getFailure()) notify(onError, new LazypageError({ error: "Unavailable", message: "the replica is closed" }));
  // The last call may have reached another owner after the removal.
  receiveEvents().finally(unfollow);
  return {
    close() {
      isClosed = true;
      unfollow();
    },
  };
}
