# K881: a forked Python child hangs beside its parent's committing threads

Status: fixed

**Found by** an independent test of the clients.

**How it shows.** Threads of a process commit while another one forks. About one child in 500 never returns from a call on its own connection: 8 of about 3,800, against 0 of 2,235
without running threads. No acknowledged row was missing.

**Promise.** PY10 and PY14: a child that creates its own connections works, and a call ends at its timeout.

**Cause.** `parking_lot` keeps one table of wait queues for the process. A new lock of the child hashed to a bucket that a thread of the parent had locked.
In a hung child, one of 10,660, the main thread and a network thread both waited for such a bucket.

Two guesses were wrong. Tokio does not use `parking_lot` in this build. The static in the Python binding's `pool.rs` is locked only with the GIL, which a fork holds.

**Fix.** The client, the replica, the transport and the bindings for Python and SQLite use the `Mutex` and `Condvar` of `lazypage_core::locks`. Each has its own wait queue.
Their interface is that of `lock_api`, so only the imports change.

| Rejected | Reason |
| --- | --- |
| The standard `Mutex` | It is unfair. A thread that writes in a loop could keep a replica's lock from a reader. `parking_lot` hands a lock over after about 1 ms, and so does the new one |
| Replace only the condition variables | A contended mutex uses the same table |
| Reset the table in the child | It is private, so that needs a patched copy of `parking_lot_core` |

**What remains.** The log of refusals and two reader-writer locks of those bindings still use `parking_lot`. They reach its table only while they are contended, so a hang needs that in the parent at the fork, and again in the child.

**Cost.** A mutex takes 20 bytes instead of 1 on Linux. An uncontended lock and unlock are still two atomic writes. Contended throughput was not measured.

**Tests.** `forked_child_waits_on_its_own_locks_beside_waiting_threads` fails in 5 of 5 runs with the locks of `parking_lot`. The case is `python/forked_child_hangs_beside_writers`.
