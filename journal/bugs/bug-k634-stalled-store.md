# K634: a store with a stalled disk stays ready, and blocks repair and its own removal

Status: fixed

**Found by** an independent test of replication, in 2 of 2 runs.

**Symptom.** `cluster remove` of the store did not return within 70 s. Each other store waited 60 s for every two copies that it sent there.

**Cause.** Only gossip decides liveness, and it needs no disk. Only a write that returns an error was a fault.

**Fix.** The store registers each disk operation. It is stalled while one is 5 s late and no write has ended for 5 s. It is then not ready, and fails gossip,
puts, deletes and checks, also those in progress. So every other process, of any release, treats it as unreachable, and after `dead_timeout` as dead.
It still answers the reads that get a thread. The removal took 4 s, as for a killed store.

**Rejected.** A new field in the status: each use of liveness would have needed it, and callers would still have waited for their running puts.

**Remains.** An idle store notices a stall only at its next operation.

**Tests.** `storage/stalled_store_blocks_repair_and_removal`, `disk_is_stalled_while_an_operation_is_overdue_and_no_write_completes`.
