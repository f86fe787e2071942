# K69: an attached volume inherits locking_mode and journal_mode

Status: fixed ([extension-page-accesses.md](../decisions/extension-page-accesses.md)), with a proof that the snapshot of a kept lock is no wrong answer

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

## Why a kept lock gives no wrong answer
One sequence remains. The application has replaced the trace, and sets `locking_mode = EXCLUSIVE` while it reads an attached volume.
SQLite then keeps its lock after COMMIT. Statements that read only page 0 still succeed: header pragmas, and a small `sqlite_schema`.
After `locking_mode = NORMAL`, so does the one transaction at whose end SQLite releases the lock. They show the snapshot of that lock.

1. A connection chooses its snapshot when SQLite takes the SHARED lock, and keeps it until SQLite releases that lock. COMMIT
   never implied the release: an open cursor keeps the lock too, and so the snapshot, also on a plain file in WAL mode.
2. The pragma is SQLite's request to keep the lock. It returns `exclusive`, so the application knows that the request was granted.
   SQLite also documents that NORMAL releases the lock only at the next access. The read has therefore not ended.
3. Every result during that read comes from its one committed snapshot, since `Database::snapshot` changes only at a lock or an own commit.
   It equals the result beside an open cursor. The extension only adds errors, for reads of other pages once the replica has moved.
4. No write rests on that snapshot. A commit is refused while the mode is EXCLUSIVE. Afterwards `open_writer` requires the replica's current version.

So the history is that of one long read-only transaction, which began at the lock. `extension/exclusive_lock_keeps_one_snapshot` compares each
result with a plain file that has an open cursor, with fresh and with cached statements. It also checks that the read ends.

A plain file in a rollback journal mode differs in one way: its SHARED lock makes other writers fail with BUSY. A volume's readers never block a writer.

An error for these statements would be stricter, but SQLite 3.55 makes no call from which the extension could return one:

| Option | Why it is incomplete |
| --- | --- |
| Fail in `SQLITE_FCNTL_PRAGMA` | `PRAGMA user_version` is reusable, so a cached statement is not compiled again. `sqlite_schema` needs no pragma. |
| `cache_size = 0`, so that each transaction reads page 0 | The pragma needs the schema, which cannot be loaded inside `xLock`. A schema reload resets it. Builds with one shared page cache keep the page. |
| Replace the methods of the main database's file, which is offered the pragma | A database in memory has no open file. Other VFSes compare that pointer. |
| Refuse the other connection's commit | It may commit before the pragma is set. |
