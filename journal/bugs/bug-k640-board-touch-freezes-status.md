# K640: a touch on a status of the job board freezes its value

Status: fixed

**Found by** an independent, model-run test of the job board with phone emulation, three times.

**Effect.** After a swipe that began on a status, or a list that was opened and dismissed, a cancelled job showed as scheduled until a reload.

**Cause.** `pointerdown` set `isEdited`, to keep the read token of the value that the user saw while the list is open. Only a save or a blur cleared it, and a swipe never focuses the control.

**Fix.** The value always follows the replica. `pointerdown` and `keydown` record only the read token, which the next choice uses.
Clearing `isEdited` on `pointercancel` was rejected: it covers the swipe, but no event reports a dismissed list.

**Test.** `a status follows other devices after a swipe`, and `... after a dismissed list`, in `bindings/browser/tests/board-touch.test.js`.
