# K627: a long queued write is never decided beside REPLACE

Status: fixed

**Found by** an independent test of the node's limits, at release 0.4.0.

**Effect.** Each sync failed with "other commits replaced rows of the script during 8 runs", and the outbox was blocked.

**Cause.** The row check needs two runs that see the same replaced rows. Those ran before the turn, while other commits continued.

**Fix.** After two such runs the write takes its turn, where the head stays.

**Cost.** The volume's other writers wait for up to two runs of that write.

**Test.** `sandbox/long_write_starves_beside_replaced_rows`.
