# K69: an attached volume inherits locking_mode and journal_mode

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md).

## Found by
A model tester of assumptions about POSIX and SQLite.

## Symptom
After `PRAGMA locking_mode = EXCLUSIVE` and one stale COMMIT, every COMMIT on an attached volume succeeded, and none was
stored. Reads omitted the replica's own commits. With `journal_mode = OFF`, a DELETE that was rolled back to a savepoint
committed.

## Cause
SQLite offers a pragma without a schema name only to the main database. The VFS ignored writes after a refusal until an
unlock, which never came.

## Fix
The VFS fails `SQLITE_FCNTL_COMMIT_PHASETWO` unless the pages have reached the source, so no state can acknowledge an
unsent commit. The extension learns its connection from `SQLITE_FCNTL_PDB`. An attached volume reads `PRAGMA
locking_mode` when it is locked and when it commits, and requires an open journal for changed pages.

Setting the mode back does not work: SQLite rejects a schema name while it loads the schema, which is when ATTACH takes
the lock. Compiling the pragma also restarts the busy timeout, so it runs inside `sqlite3_file_control`, which restores
that.

## Cost
One pragma per transaction of an attached volume, which a trace or an authorizer sees. If the pragma is set within a
transaction that only reads, SQLite calls the VFS no more, and that connection keeps its snapshot. Its writes fail.

## Tests
`extension/exclusive_locking_mode_discards_commits`, `extension/attached_volume_accepts_refused_pragmas`, and
`test_attachments.py` of the extension.

## Second fix
The trace (see K70) shows the pragma, and the extension then sets the mode of each attached volume back. SQLite releases the
lock at the end of the read, and the next transaction is refused as in the other cases. The case is
`extension/exclusive_locking_within_read_keeps_snapshot`.

The connection that loads the extension gets no trace, because SQLite cannot tell whether that would replace one of the
application.

## Third fix
`sqlite3_profile` has a callback of its own beside that of `sqlite3_trace_v2`. If the trace does not report the pragma that
an attached volume reads at its lock, `missing_trace.rs` sets that callback, which restores the mode in the same way. The
cases are `extension/k69_k223_own_trace_hides_statements` and `extension/k69_loading_connection_has_no_trace`.

The cost falls on a connection that has an attached volume and lacks the extension's trace: by SQLite's source, it loses
a callback of the deprecated `sqlite3_trace` or `sqlite3_profile`. One of `sqlite3_trace_v2` stays.

Setting a trace disables the profile callback until the next lock: `extension/k69_trace_set_within_transaction`.

## Failed attempt
The progress handler of K12 was made to restore the mode whenever the newest statement is that pragma. The case then passed. The snapshot still
stayed if the application prepared another statement before the pragma's last step, or set its own progress handler, so this was not kept.
