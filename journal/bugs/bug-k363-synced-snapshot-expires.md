# K363: a replica's snapshot expires just after its sync

Status: fixed

Found by the promise check at `496add45`, with seed 31 on three nodes, once in 19,180 commits. Within a millisecond, one replica got `SnapshotExpired` from
a read, two syncs and a write (P6.1). The write's error said that it stayed queued, and it committed. The check counts that as `RefusedButApplied`.

**Cause.** The history shows that the replica had already left the expired snapshot. An exchange asks the server to record a `checked` write on the replica's
snapshot. If a read records the write meanwhile, a sync that was announced earlier moves the replica, and the next request releases the old lease. The server
then leaves the write undecided with `SnapshotExpired`. The device gave that error to every waiting call, although it only had to send the write again.
This sequence is inferred from the history and the code; the history has no frames.

**Fix.** Such an error is transient unless the write still needs the snapshot of its request. It no longer cancels the unrecorded writes of a newer snapshot either.

**Test.** `expiry_of_a_snapshot_that_the_replica_has_left_is_transient`, which fails without the fix.
