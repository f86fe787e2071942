# K288: a sync moves without a pinned page whose delta it has dropped

Status: fixed

**Found by** seed 0 of the simulation's `shared-tokens` workload.

**How it showed.** After a power loss and a sync, a pinned query failed offline with `NotResident`.

**Cause.** VACUUM had moved a pinned table to a page that the device declared as resident, and could not read. The device dropped
that page's delta, and took the reply for complete.

**Fix.** After a dropped delta, the device runs its pins before it moves.

**Cost.** That trace, in this case only.

**Test.** That seed, in `writes_on_one_read_token_have_no_conflict`. A change of the product can move the fault to another seed.
