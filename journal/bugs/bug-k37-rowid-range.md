# K37: a rowid reservation exhausts a node's memory

Status: fixed

Found by a model tester of the node's front end. A request of 120 bytes grew the node by over 6 GB.

**Cause.** A recording lists a key for each reserved block, outside every limit.

**Fix.** A sandboxed recording counts the blocks against `max_memory_bytes` before it starts.

**Cost.** A server records no write with more than 8 million reserved rowids.

**Tests.** `sandbox/rowid_range_exhausts_memory`, `oversized_rowid_reservation_is_not_recorded`.
