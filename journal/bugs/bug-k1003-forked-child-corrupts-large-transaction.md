# K1003: a forked child's exit corrupts its parent's large transaction

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** A `strict` transaction had changed over 16 MiB, and its process forked a child that only exited. The parent's commit was acknowledged with a mix of old and new pages, and `integrity_check` failed on the servers.

**Cause.** The changed pages were in an unnamed file, which the child shares. The child's destructor rolled back into it. The files of a replica already refused another process.

**Fix.** Each temporary file of the VFS refuses every process but its creator.

**Cost.** One `getpid` for each access to such a file. It was not measured.

**Test.** `python/forked_child_corrupts_large_transaction`.
