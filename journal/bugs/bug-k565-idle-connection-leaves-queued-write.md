# K565: an idle connection leaves its queued write behind, which then overwrites a later commit

Status: fixed

**Found by.** An independent test of unconfirmed leads, at release 0.4.0.

**How it showed.** After an outage of 90 s, `sync()` succeeded, a read omitted the connection's queued write, and that write
then overwrote an acknowledged one. This happened in 18 of 18 processes.

**Cause.** The pool closed the idle replica and released its lock. The process's own sweeper locked the slot for its upload,
so the connection continued in an empty one. A refusal stayed in the other slot in the same way.

**Fix.** A replica that closes with a write in its outbox keeps its lock, and opens only that slot again. The sweeper uploads
through the pool's own entry, so a connection can use the replica meanwhile. A new handle tries the marked slots first, and
interrupts its process's sweeper if that has locked a slot of the same owner. Otherwise a framework that connects for each
request would have the same bug.

**Rejected.** Keeping such a replica open: in an outage, each one would take 10 descriptors, and `max_open_count` would bound
nothing. Reopening the slot without keeping its lock: another worker can hold it for hours.

**Cost.** Such a closed replica takes one descriptor, and `lazypage outbox list` finds its directory locked until the process
closes it. Those with only refused writes keep their lock up to twice `max_open_count`. Beyond that, or once its token is
refused, a replica releases the lock, and gets `ReplicaLocked` while another process has its slot.

**Test.** `python/idle_connection_leaves_its_queued_write`, `generated_handles_keep_their_writes_and_upload_no_others` and
`opener_takes_over_the_outbox_that_its_own_sweeper_is_uploading`.
