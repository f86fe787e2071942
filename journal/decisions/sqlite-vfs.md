# The SQLite VFS

## Problem
SQLite assumes that it owns a file. Here the content under a connection can be replaced by other
content with the same change counter and schema cookie (a local write is dropped, and the server's
version arrives), a commit can be refused, and a rollback makes the same calls as a commit. A spike
had reproduced six ways to lose a write or return wrong rows; `crates/vfs/tests/vfs/traps.rs` has a
test for each.

## Decisions

**The source names its content; SQLite sees private counters.** Options for stale caches:

| Option | Verdict |
| --- | --- |
| Trust the stored change counter | Wrong when two contents have the same counter. |
| Drop the cache at every transaction | Safe. Costs 12% in the executor's benchmark, whose source is only a memory copy (43,840 against 38,049 transactions/s); a source that decompresses would pay more. |
| A version from the source, and a counter that changes with it | Chosen. |

Since SQLite then never needs the stored counter, it is not updated. Page 0 drops out of every commit
that changes neither the page count nor the freelist: a job update publishes 4.12 pages on average,
where one of them would otherwise always be page 0.

**The schema cookie is handled in the VFS too.** `PRAGMA writable_schema=RESET` works only where we own
the connection, and the extension does not. On each change of version the VFS hashes the pages of
`sqlite_schema` (usually just page 0), and shifts the cookie that SQLite sees if the hash is new. The
first idea was to shift only when the cookie equals the previous one. That misses the sequence 5, 4, 5
when SQLite never checked the schema at 4, so the presented cookie only ever rises.

**Unchanged pages are found by reading the base again**, but only pages that the connection has already
read. Reading every base would fetch freelist pages that SQLite overwrites unread. Hashing each page on
reading would tax every query, and needs a map that grows with the scan.

**Spilling.** Dirty pages beyond 16 MiB go to a sparse file at their own offsets, so the index is a
bitmap; a map of slots would take about 100 MB for a 20 GB transaction (calculated). Journals and
temporary databases use the same threshold. `journal_mode=MEMORY` was rejected as unbounded.

**`locking_mode=EXCLUSIVE` answers `normal`** instead of failing, as SQLite does for an unsupported
journal mode. A pragma without a schema name reaches only `main`'s VFS, so an attached volume can still
end up exclusive; a write after a commit under the same lock is therefore refused as well.

**VACUUM inside a script.** SQLite runs it only outside a transaction. The runner's overlay accumulates
several SQLite commits and returns one set of pages, which also gives BEGIN, COMMIT and
`PRAGMA foreign_keys` their usual meaning. Silently ignoring `foreign_keys=OFF`, as SQLite does inside a
transaction, would let a table rebuild cascade its deletes.

## The extension
The first version fetched page by page, and a cold query took 3.1 to 3.5 times as long as in Rust on
loopback (4.9 to 5.7 ms against 1.4 to 1.7 ms), and one round trip per page on any link. `trace_v2` would
name the running statement, but the application may want that hook. On a miss the extension now walks
`sqlite3_next_stmt` for a busy statement and sends its expanded SQL. That text is lossy, which is harmless
for a prefetch. Figures are in `results-sql.md`.
