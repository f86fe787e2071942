# K764: a connection reads another's write that has timed out, and is then refused

Status: fixed

**Found by** an independent test of the fix of K557.

**How it shows.** One connection's commit times out. Another connection of the replica reads its value, which is never committed. Release 0.4.0 does the same. `auto_sync` hides it, unless `max_staleness` skips the sync.

**Promise.** B2, and the aim of K557: a connection never reads another's undecided write.

**Cause.** `find_last_visible_sequence` in `crates/client/src/sql/isolation.rs` hid a write only while a call awaits it.

**Fix.** The replica notes which connection has sent each write. Other connections leave it out until it is decided, and their write transactions first upload it.

**Rejected.** Waiting for its outcome when a write follows that the reader must see. In an outage, resident reads would fail, as in K765.

**Limits.** A view is a prefix of the outbox, so the write is shown in that case. It is also shown once the replica goes offline or is opened again.

**Cost.** In an outage after a timed-out commit, another connection's write transaction fails with `Unavailable` and is not queued.

**Case.** `python/k764_connection_reads_timed_out_write`.
