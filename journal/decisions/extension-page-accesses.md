# The extension takes its page accesses from the VFS

## Problem

The extension runs in the application's SQLite, which it cannot patch. It must know what a transaction has read, and whether it has written
the volume. It inferred both from the trace, the update hook, the progress handler, the profile callback and the SQL text. An application can
replace each callback, and a blob handle or a backup has no SQL. This class caused 30 of the 218 bugs from K200 to K417.
K12, K69, K376, K383, K393 and K405 were still open, and the fixes of K376 and K383 had caused K406 and K405.

## Options

| Option | Result | Verdict |
| --- | --- | --- |
| Ship a patched `libsqlite3.so.0` | Python loads it. Debian's shell exits with "header and source version mismatch". better-sqlite3 is linked statically. | It reaches one of three hosts. |
| Count every accessed leaf as read | In a model, one other commit lists 100% of field service transactions. Without appends, 40 commits list 18% to 82%, while at most 2% share a row. | Sound, but only as a fallback. |
| Virtual tables over the private SQLite | Not built. Upserts and DDL would break. | No. |
| The VFS reports accesses, and the trace only narrows them | Below. | Chosen. |

## The wrong guess

Four fixes of K12 assumed that a VFS cannot see an access to a cached page. But with `mmap_size` above 0, SQLite calls `xFetch` for every
access of a read-only cursor, except to page 0. The VFS returns a buffer of its own, which never enters SQLite's cache. SQLite's cache is
dropped after each write transaction, by a change of the presented change counter. Then:

- `xFetch` shows each read of a query, a read-only blob handle, a backup or a check.
- `xRead` shows a write cursor's first access to each page, even if no byte changes.
- A query leaves SQLite's cache counters constant. If they move outside a write statement, something else has read.

`page_accesses.rs` attributes these accesses to the statements that were running. The progress handler, the profile callback,
`InspectionGuard` and the lookup of write targets are deleted.

## Details

| Question | Decision |
| --- | --- |
| The application sets `mmap_size` | The VFS answers a value of 0 itself. It follows `SQLITE_FCNTL_MMAP_SIZE` for the cases that it cannot intercept: an attached volume, an authorizer, a build without mmap. If `xFetch` was off at any time since the lock, every page that SQLite may have cached counts as read. |
| Dropping the cache at each lock while `xFetch` is off | Rejected: by SQLite's source, that restarts an incremental backup at each step. |
| A cursor keeps the lock across a commit | SQLite keeps its cache then. The earlier accesses stay in the log until the lock is released. |
| `locking_mode` of an attached volume (K69) | The prototype ran a pragma at each page. Now it runs only after an access to SQLite's cache, with which each transaction begins, and only if the replica has moved. |
| Checks of a partial view (K376) | The running statements are examined at a page access, if a check was compiled or the cache was accessed. |

A statement that reads only page 0 makes no call of the VFS. So if an application replaces the trace, and sets `locking_mode = EXCLUSIVE` during
a read of an attached volume, `PRAGMA user_version` goes on reading the snapshot whose lock it has asked to keep. That is
[no wrong answer](../bugs/bug-k69-attached-volume-inherits-pragmas.md#why-a-kept-lock-gives-no-wrong-answer).

## Cost

For the prototype, in two runs on a loaded machine, scans took within 10% of the earlier CPU time. Small queries took up to 22% more, or 59%
within BEGIN. The final code was not timed. Unrelated databases no longer run a progress handler, which with the trace had cost them 1.3 times the CPU time.

## Two leads

- K404 might have remained with a later temporary table, or a temporary trigger. It does not: the write cursor's access decides.
- A progress handler could make COMMIT report `interrupted` after it had committed. The extension ignored the interruption of its own query,
  and SQLite calls the handler once more after the commit. Now that interruption fails the commit before it is sent. A handler that first
  interrupts at that last call still gets the error, as it does on a plain file.

`extension/commit_result_matches_outcome` tests both.
