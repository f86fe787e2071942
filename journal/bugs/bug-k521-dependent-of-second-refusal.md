# K521: with a partial cache and two refusals, a dependent of the second one commits

Status: fixed

**Found by** an independent test of refused writes and their resolution, on release 0.4.0.

**How it showed.** A note committed under another job, and a third status edit became a separate conflict.

**Cause.** The first refusal cancelled every shown, unrecorded write outside the transitive search. That write was then no longer queued, so it got no dependents. A recording that arrived after the failure of a requirement cancelled its write in the same way.

**Fix.** One search finds all dependents, and every cancellation passes through it.

**Cost.** None.

**Test.** `outbox/dependent_of_second_refused_write_commits`.
