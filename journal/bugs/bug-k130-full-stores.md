# K130: full stores can never free space

Status: fixed

**Found by** a model tester of the storage layer: after a purge, nothing was deleted.

**Cause.** A sweep needed a new checkpoint, whose flush did not fit.

**Fix.** After a failed checkpoint, the leader sweeps by the newest *stored* one, without the volumes that its log has purged
since. The rule for deletion is unchanged. A store also keeps 1/32 of its disk, at most 64 MiB, free of layers, since a
restarted node must store its start marker before it may delete anything.

**Rejected.** A checkpoint without a flush holds up to 256 MiB of tails, which do not fit either.

**Cost.** Until the next checkpoint, a rebuild reports the purged volume as damaged. Objects that are newer than the stored
checkpoint, or shared with other volumes, are freed only with the next one.

**Tests.** `storage/full_stores_cannot_collect_garbage`, `failed_puts.rs`, and the simulation's `operations` workload.
