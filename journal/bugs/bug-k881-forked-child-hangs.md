# K881: a forked Python child hangs beside its parent's committing threads

Status: open

**Found by** an independent test of the clients.

**How it shows.** Threads of a process commit while another one forks. About one child in 500 never returns from a call on its own connection: 8 of about 3,800, against 0 of 2,235
without running threads. No acknowledged row was missing.

**Promise.** PY10 and PY14: a child that creates its own connections works, and a call ends at its timeout.

**Probable cause.** `parking_lot` keeps one table of wait queues for the process. A new mutex of the child can hash to a bucket that a thread of the parent had locked.
The statics in `pool.rs` and `refusals.rs` of the Python binding are also locked before their check of the process id.

**Proposed fix.** Use the standard library's locks in the client crates, and build Tokio without its feature `parking_lot`. Hold those statics across a fork, as `lock_file.rs` does.
That table cannot be locked or replaced through the library's interface.

**Case.** `python/forked_child_hangs_beside_writers`.
