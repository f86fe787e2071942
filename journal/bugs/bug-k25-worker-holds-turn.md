# K25: a slow worker or file read can hold a volume's turn

Status: fixed. Before Linux 6.5, or if the node's user does not own the store's files, a read is only limited as before

Found by the developers, by reading ([sandbox.md](../decisions/sandbox.md)).

**Cause.** A worker ran at nice 10 also while its script held the turn. And a read of a store's file with `RWF_NOWAIT`
queues a disk read when it misses the page cache, which blocks if the disk's queue is full.

**Fix.** A worker keeps its node's priority, and runs each script outside a turn on a thread at nice 10. A read first
asks `cachestat`, and fails without any I/O if a page is absent.

**Cost.** Long scripts in a turn, and migrations, compete with the node on half of its cores. A local read takes one more
system call. Neither was measured, and the blocking read itself was not reproduced.

**Tests.** `script_that_holds_the_turn_has_the_priority_of_its_node`,
`absent_range_is_not_read_and_does_not_stop_the_reads_of_cached_ones`.
