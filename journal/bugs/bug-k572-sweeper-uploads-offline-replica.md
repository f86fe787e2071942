# K572: the pool uploads the outbox of an offline replica

Status: fixed

**Found by.** An independent test of unconfirmed leads, at release 0.4.0.

**How it showed.** A write that was queued offline committed after 60 s without a use, and could no longer be discarded.

**Cause.** Only the pool's entry knew that the replica was offline. The sweeper opened the closed slot online.

**Fix.** An offline replica keeps its lock when it closes (K565), and the sweeper skips it.

**Rejected.** Keeping it open, which takes 10 descriptors instead of one.

**Cost.** Another process cannot open that directory until the connection is closed.

**Test.** `python/sweeper_uploads_offline_replica`, and `sweeper_uploads_a_closed_replica_unless_it_is_offline`.
