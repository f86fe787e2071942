# K341: a hedge that is answered with `Undecided(Unavailable)` cancels an admitted attempt

Status: fixed

**Found by** reading the fix of K290. It was reproduced in the transport's tests only, not on a cluster.

**How it showed.** The call returned the hedge's `Undecided`, and dropped the attempt that another node was serving.

**Cause.** Only `Error(Unavailable)` counted as a failed attempt.

**Fix.** `Undecided(Unavailable)` does too, while another attempt is running. The last attempt's frame is returned as before.

**Cost.** The device gets that frame later, by at most the other attempts' timeout.

**Test.** The third reply in `overloaded_attempt_does_not_cancel_an_admitted_one`, which fails without the fix.
