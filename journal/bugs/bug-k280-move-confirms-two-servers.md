# K280: a storage move confirms two servers

Status: fixed

**Found by** a model tester of the fixes of ownership and recovery. The objects were split between two copies, and the shard halted.

**Cause.** A move compared only the bucket and the prefix.

**Fix.** It confirms the most common endpoint. A node with another must have its challenge answered. A complete copy must also
have the replica's checkpoint.

**Tests.** `storage/storage_move_confirms_two_servers`.
