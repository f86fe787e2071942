# K288: a sync moves without a pinned page whose delta it has dropped

Status: fixed

**Found by** seed 0 of the simulation's `shared-tokens` workload.

**How it showed.** After a power loss and a sync, a pinned query failed offline with `NotResident`.

**Cause.** The device drops a delta whose base it has declared and cannot read, and took such a reply for complete. In the seed,
VACUUM had just moved the pinned table. That this mechanism caused the seed's failure is inferred, since the fix changes the run.

**Fix.** After a dropped delta, the device runs its pins before it moves.

**Cost.** That trace, in this case only.

**Test.** `reply_with_a_delta_without_its_base_moves_the_replica_only_after_the_pins_have_run`.
