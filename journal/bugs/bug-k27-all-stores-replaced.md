# K27: restarted nodes lose their storage once every store has been replaced

Status: fixed

**Found by** the developers of release 0.2.0. The nodes never served again.

**Cause.** A node learnt new stores by gossip, and forgot them at its exit.

**Fix.** The topology keeps the current stores beside each node's configured ones, and a starting node asks both. A node
with other storage settings does not, since that would connect a copy to its original.

**Cost.** One topology change for each node when the stores change.

**Tests.** `storage/k27_all_stores_replaced`.
