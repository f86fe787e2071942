# K291: a forced survivor acknowledges commits on one disk

Status: fixed

Found by a model reviewer of the promises. After `cluster force`, the survivor acknowledged commits before any other
node had joined, so the loss of one more disk lost them (P1).

**Cause.** A sole voter is a quorum.

**Fix.** A forced shard with one voter answers writes and management requests with `Unavailable`, unless the topology
assigns it to that node alone. Only operations on leases pass, so reads and syncs work. Raft and recovery are unchanged:
the sole voter must commit the membership change that adds the second.

**Cost.** After a force, writes wait for a second node.

**Tests.** `recovery/forced_survivor_acknowledges_on_one_disk`. `recovery/backup_forced_twice_reuses_era` created its volumes on
the sole voter. It now stores the first force's checkpoint with `gc`, and starts an empty node after the second force.
