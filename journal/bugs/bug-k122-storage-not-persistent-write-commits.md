# K122: a write that failed with StorageNotPersistent committed

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** `execute` failed with `StorageNotPersistent` after a takeover offline, and the next sync committed
it.

**Cause.** The owner refused the resent call without looking whether its write was in the outbox.

**Fix.** The refusal applies only to a call that has not started (K121) and whose id is not in the outbox. A write that
is queued without the permission to do so fails with `Unavailable` and `isQueued`.

**Cost.** None.

**Tests.** `browser/browser_storage_not_persistent_write_is_applied`; `bindings/browser/tests/write-calls.test.js` for
an id that the application repeats.
