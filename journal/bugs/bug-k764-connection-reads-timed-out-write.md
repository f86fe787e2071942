# K764: a connection reads another's write that has timed out, and is then refused

Status: open

**Found by** an independent test of the fix of K557.

**How it shows.** One connection's commit times out. Another connection of the replica reads its value, which is never committed. Release 0.4.0 does the same.
`docs/reference/rust-client.md` states the limit, and the Python manual does not. `auto_sync` hides it, unless `max_staleness` skips the sync.

**Promise.** B2, and the aim of K557: a connection never reads another's undecided write.

**Cause.** `find_last_visible_sequence` in `crates/client/src/sql/isolation.rs` hides a write only while a call awaits it.

**Proposed fix.** Hide a write whose commit has failed with `is_queued` from the other connections until it is decided, unless the replica is offline. Otherwise state the limit for Python.

**Case.** `python/k764_connection_reads_timed_out_write`.
