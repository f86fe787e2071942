# K32: a copy of a replica loses its lease

Status: open. It cannot be fixed while leases are released: see the proof.

Found by a model tester of the known issues. A copy of a replica gets `SnapshotExpired` after the original has moved on,
and a disk image that moves on releases the original's lease.

**Cause.** A lease belongs to a sync, and copying files makes no sync.

**Fix.** None exists. Take two histories: in one a device syncs to S and later to T; in the other its files are also
copied at S, and the copy sleeps. The device's files and every message are equal in both, so the servers act alike.
Keeping S for the copy therefore means keeping every snapshot that any device has ever synced to for the whole `lease`,
which ends the release of leases that P6 and `retention` promise. An operator who wants that sets `retention` to
`lease`. A disk image is the same pair of histories with the roles exchanged. The copy gets an error and keeps its
outbox; no answer is wrong.

A device could release only the leases of its current process, which would protect copies of a closed replica. A phone
starts a process for most wakes, so that is again the retention of nearly every snapshot.

**Tests.** `sync/k32_copied_replica_loses_lease` is expected to fail.
