# K562: a forked child keeps the lock of a dead worker, so its queued writes are not uploaded

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** A worker with a `ProcessPoolExecutor` was killed. Its write was uploaded only after its idle child had
been killed too.

**Cause.** An `flock` belongs to the open file description, which the child inherits. Only a destructor unlocked it, and a
kill runs none.

**Fix.** The process keeps a set of its lock descriptors. A `pthread_atfork` handler replaces them by `/dev/null` in the
child. This covers every native binding.

**Rejected.** POSIX record locks: they do not exclude the `flock` of release 0.4.0, and closing any descriptor of the file
releases them.

**Cost.** A fork waits while another thread opens or closes a lock file.

**Test.** `python/forked_child_strands_outbox_of_dead_worker`.
