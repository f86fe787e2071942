# K363: a replica's snapshot expires just after its sync

Status: open. No attempt was made

Found by the promise check at `496add45`, with seed 31 on three nodes, once in 19,180 commits. Within a second, one subscribed replica got `SnapshotExpired` from
a read, two syncs and a write (P6.1). The cause is not known, and K32 has not been ruled out.

The write's error said that it stayed queued, and it committed. The check counts that as `RefusedButApplied`.

**Test.** None is deterministic.
