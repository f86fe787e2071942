// The engine's side of watches and subscriptions: it drives their syncs, and keeps their events until they ask.
// `following.js` is the application's side, and `crates/api/src/followers.rs` the engine's.
//
// Invariant: a follower that repeats its call with the cursor of its last reply gets the events that it has
// not seen. So a reply may be lost, and another owner may answer.

import { Semaphore } from "./semaphore.js";

const SYNC_EVENT_TYPES = ["synced", "sync_failed"];
/** A follower that falls further behind loses its oldest events of that type. */
const MAX_EVENT_COUNT_PER_TYPE = 8;
const FAILURE_DELAY_MS = 1000;

export class Followers {
  /** Makes the cursors of another owner invalid. */
  #id = crypto.randomUUID();
  #eventCount = 0;
  /** By handle. */
  #followers = new Map();
  #changeOrder = new Semaphore(1);
  #isDriving = false;
  #isStopped = false;

  /** `startCall(request)` resolves to the engine's reply. `onEvents` receives the `type` and any `error` of each event. */
  constructor(startCall, onEvents) {
    this.startCall = startCall;
    this.onEvents = onEvents;
  }

  /** Resolves to the reply with the events after `cursor`. It adds the follower if that is new. */
  async waitForEvents({ handle, request, isWatch, cursor }) {
    const follower = this.#followers.get(handle) ?? this.#addFollower(handle, request, isWatch);
    const reply = await follower.addition;
    if (reply.error) return reply;
    const lastIndex = cursor?.ownerId === this.#id ? cursor.index : 0;
    follower.events = follower.events.filter(({ index }) => index > lastIndex);
    if (follower.events.length === 0 && this.#followers.get(handle) === follower) await new Promise((resolve) => follower.waiters.push(resolve));
    const nextCursor = JSON.stringify({ ownerId: this.#id, index: this.#eventCount });
    return { result: `{"cursor":${nextCursor},"events":[${follower.events.map(({ text }) => text)}]}` };
  }

  #addFollower(handle, request, isWatch) {
    const follower = { isWatch, isAdded: false, events: [], waiters: [], addition: undefined };
    this.#followers.set(handle, follower);
    follower.addition = this.#changeOrder.runTask(async () => {
      const reply = this.#isStopped ? {} : await this.startCall(request);
      follower.isAdded = !reply.error;
      this.#driveEvents();
      return reply;
    });
    return follower;
  }

  /** Also answers the follower's waiting call. */
  async removeFollower(handle) {
    const follower = this.#followers.get(handle);
    if (this.#followers.delete(handle)) {
      wakeFollower(follower);
      await this.#changeOrder.runTask(() => this.#isStopped || this.startCall(JSON.stringify({ method: "unfollow", handle })));
    }
    return { result: "null" };
  }

  /** Ends the engine's wait for events, and the waiting calls. */
  stop() {
    this.#isStopped = true;
    this.#followers.forEach(wakeFollower);
    this.#followers.clear();
    return this.#changeOrder.runTask(() => this.startCall('{"method":"closeEvents"}'));
  }

  #hasAddedFollower() {
    for (const { isAdded } of this.#followers.values()) if (isAdded) return true;
    return false;
  }

  async #driveEvents() {
    if (this.#isDriving) return;
    for (this.#isDriving = true; this.#hasAddedFollower(); ) {
      const { result, error } = await this.startCall('{"method":"waitForEvents"}');
      const events = error ? [describeFailure(error)] : JSON.parse(result);
      events.forEach((event) => this.#publishEvent(event));
      this.onEvents(events);
      if (error) await new Promise((resolve) => setTimeout(resolve, FAILURE_DELAY_MS));
    }
    this.#isDriving = false;
  }

  #publishEvent({ type, text, handle, error }) {
    // Any follower can replace an expired token.
    const needsSyncEvent = ({ isWatch }) => !isWatch || error?.error === "TokenExpired";
    const followers = SYNC_EVENT_TYPES.includes(type) ? [...this.#followers.values()].filter(needsSyncEvent) : [this.#followers.get(handle)];
    const event = { index: ++this.#eventCount, type, text };
    for (const follower of followers.filter(Boolean)) {
      const similarEvents = follower.events.filter((other) => other.type === type);
      if (similarEvents.length >= MAX_EVENT_COUNT_PER_TYPE) follower.events.splice(follower.events.indexOf(similarEvents[0]), 1);
      follower.events.push(event);
      wakeFollower(follower);
    }
  }
}

const wakeFollower = ({ waiters }) => waiters.splice(0).forEach((resolve) => resolve());

/** Returns the event for a wait that has itself failed with the JSON text `error`. */
const describeFailure = (error) => ({ type: "sync_failed", error: JSON.parse(error), text: `{"type":"sync_failed","error":${error}}` });
