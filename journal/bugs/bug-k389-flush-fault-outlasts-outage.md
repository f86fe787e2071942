# K389: a node stays unready after object storage has recovered

Status: fixed

Found by a model tester of the fixes. Under steady writes, a leader still reported a failed flush 100 s after the outage.

**Cause.** Only a success of the flush loop clears its fault. Each checkpoint flushed instead, and restarted that loop's delay.

**Fix.** A failed flush stays due until it succeeds.

**Test.** `storage/flush_fault_outlasts_storage_outage`.
