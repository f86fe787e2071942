# K140: `flush_bytes = 0` hangs the cluster

Status: fixed

Found by a model tester of the storage layer. `volume create` never returned.

**Cause.** The flush loop never waited, and starved the other loops of its task.

**Fix.** It waits while nothing is unflushed.

**Tests.** `storage/zero_flush_bytes_hangs_the_cluster`.
