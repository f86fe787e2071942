# K785: a stalled store disk stops the node in the same process

Status: fixed

## Found by
An independent test of the fix of K481, which bounded the pool of blocking threads. No release has the bug.

## Symptom
With the store's fsyncs stalled, `cluster remove` made every write of 100 pages through the healthy node fail after 8 to 10 s.

## Cause
Gossip took a blocking thread without a permit. One gossip held a mutex across the fsync of the membership, and each later one blocked another thread.
Local reads had a related gap: their permits belonged to one open directory, and a process may have several, or reopen one.

## Fix
A store reaches its disk only with a permit, which the thread holds until it returns: gossip has 4, and repair, scrubbing and refills use those of reads.
Local reads share 16 threads in the process; a further one asks the store. The pool has a thread for each of these permits and those of the disk cache, and at least 4 more.

## Rejected
A pool of its own for the store: it adds threads, and so the memory that K481 removed.

## Tests
`storage/stalled_store_exhausts_blocking_pool`, and `stalled_directories_share_one_limit_of_threads`.
