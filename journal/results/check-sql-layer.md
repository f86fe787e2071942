# An independent check of the SQL layer, the servers' limits and the offline day

The checker wrote none of the product. It listed what P7 to P9 and the three work items of this release say, and tried each
sentence through `lazypage`, Python (the API and the DB-API) and the SQLite extension. Plain SQLite was the reference.

All runs used three nodes on loopback, a debug build and a host with a load average of 40 to 50 on 32 cores. Times are
therefore the client's CPU time, and each figure is from one run unless it says otherwise. The checks ran on several
commits of one morning. The 39 reproductions of the faults of 0.1.0 pass. The check's scripts are not in the repository.

## What the device saw is what commits

| Part | Input | Result |
| --- | --- | --- |
| Final rowids | Cloned replicas, wrong clocks, `strict` inserts of 5,000 rows beside queued ones, 200,000-row inserts, surplus rows, keys above 2^53, FTS5, R*Tree, `sqlite_sequence` | Holds |
| Sequential tables | 11 races in `checked` and `script` mode; a placeholder as integer, text, real and JSON | Holds, but see F6 |
| Own edits | 2,160 random offline edits on a partial cache, with 11 reads after each; 28 shapes of edit in four interfaces; a 64 KiB cache | No wrong read. The API and the DB-API show 25 of 28 shapes; the other three are documented. See F5 |
| Settings | 36 statement sequences in up to 11 combinations of interface and mode; 8 time zones | As in SQLite, or an error. See F4 and F9 |
| Dumps, Alembic | 15 schemas, also with a BOM and CRLF; a batch migration with three kinds of foreign key | Holds. A dump that is not UTF-8, and Alembic in `script` mode, get a clear error |
| Stranded work | Writes that a token forbids; `strict` after an empty write; 16 recoveries of an offline COMMIT of the extension | See F2 and F3 |
| Other wrong results | Text that is not UTF-8, missing names, foreign files in a replica's directory, `BEGIN IMMEDIATE` from four threads, `user_version` in every interface and mode | Holds |
| Data of 0.1.0 | A cluster and 16 replicas with outboxes, made by the released binaries and wheel | All open, and no write is lost or applied twice. See F9 |
| P7 to P9 under faults | Four device processes in `checked` mode, with photos and a shared counter; 23 kills of nodes and 69 of devices in two runs | 6,987 commits, each applied once with the id and values that its device saw. Every other saved write was reported. No read lacked an own write |

## The servers

| Part | Input | Result |
| --- | --- | --- |
| Ownership, rebuild | A second cluster on a live prefix: rebuild, dry run, create | Refused or without effect |
| Undelete | With queued writes, a taken name, a restart, and a rebuild | The id, snapshots, leases and outcomes are kept |
| Memory | 1,000 concurrent scripts that each sort 50 MB | At most 273 MiB per node. Another volume's p99 rose from 20 to 32 ms, in 147 and 367 samples |
| CPU, fairness, outcomes | Nine expensive expressions; 16 replicas of one token; 200 results of 0.9 MB | Refused within the limit; the other writer's p50 stayed at 9 ms, with a p99 of 387 ms; 19 KB stored |
| Tokens | 23 statements under table permissions; old snapshots; 14 JWTs | Holds |
| Demotion | The leader dead for 15 s, then a restart of each survivor | Commits resume after 0.7 and 0.2 s |
| Storage faults | Every S3 request answered 403, then `NoSuchBucket` | Readiness and `cluster status` report both, and recover |

## The offline day

| Part | Input | Result |
| --- | --- | --- |
| Real conflicts | 30 edits with one real conflict, in eight styles of reading; identical DDL; corrections in flight; 14 races on a partial cache | 2 writes refused or blocked, and one conflict, unless the application reads more than the assigned column. See F7 |
| Resolution | Eight kinds of conflict, with and without a commit after the listing | See F1 and F7 |
| Uploads | Wakes of 7 s at 300 kbit/s; all modes; 100 MB with a `submit` token, in 1, 20 and 5,000 parameters; background writes | Every photo commits. See F8 |
| Long outbox | 10,000 `checked` writes | A write takes 0.48 ms against 0.40, a read 0.09 against 0.08, and reopening 46 to 71 ms. The replica shrinks from 9 MB to 0.3 MB |
| Large outbox | 1 GB in 500 photos | The Python process peaks at 96 MB while queuing and 124 MB while draining, from 73 MB at its start. The disk holds 2 GB, and 2 MB afterwards |
| Large pins | 105,000 pages; 250 pins | An idle sync has 0.3 KB and 1.1 KB, or 3 KB with the handshake. The large pin's takes 0.7 s |
| Frameworks | Django's migrations, savepoints and bulk inserts in `strict` and `checked` mode; 35 calls compared with `sqlite3` | Holds, but see F6 and F9 |

## Findings

The state is that at the end of the check. A commit that fixes a finding should update its row.

| Id | Input | Expected | Actual | State |
| --- | --- | --- | --- | --- |
| F1 | Delete a job offline, whose notes cascade. Another device adds a note. List the conflict. That device adds a second note. Sync, then keep mine | The conflict is listed again, as it is without that sync | **The second note is deleted unseen.** `DELETE FROM note WHERE job = 1` does the same | Fixed, with a test |
| F2 | Extension: insert a note offline while another device deletes its job, or the reverse. Resolve with `mine` | Refused by the foreign key | **An orphan row commits**, since the row changes run with foreign keys off. For that reason a `submit` token cannot recover its offline COMMIT at all | Fixed, with a test |
| F3 | Extension: two devices insert into a table with an INTEGER PRIMARY KEY, one of them offline | The COMMIT is recoverable as rows | Resolving and forcing both fail, and all later COMMITs stay blocked. The values can be read from the outbox | Fixed, with a test |
| F4 | Extension: an INSERT, then `lazypage_submit` of a statement with `last_insert_rowid()` or `changes()` | The connection's value, or an error | **0 is committed** | Fixed, with a test |
| F5 | Extension: `lazypage_submit` of an indexed column, offline on a partial cache | Plain SQL shows the edit | Every plain SELECT failed, on any table | Fixed and checked again |
| F6 | SQLAlchemy's ORM adds a row to a sequential table in `checked` mode | The object has its number after the commit | `ObjectDeletedError`, since the ORM keeps the placeholder | Fixed, with a test |
| F7 | The offline day, where each UPDATE follows a read of its whole row, or of the list | One conflict per row, with its values | 6 writes refused or blocked in 4 conflicts, or 15 in 10. All but one have no `rows`; so have conflicts from triggers, cascades and phantoms | Fixed, with tests |
| F8 | Photos of 20 to 900 KB over QUIC, with each sync killed after 7 s | At most 1.2 bytes up per byte | 1.35, 1.35 and 1.41; 1.50 with 2% loss. One uninterrupted sync has 1.12, and the same wakes over HTTPS 1.08 | Reduced: see [photo-uploads.md](../decisions/photo-uploads.md) |

F9 collects the minor ones. The first four are fixed, with tests:

- `lazypage_submit` ignores the connection's `max_page_count`.
- The DB-API and the shell ignore `EXPLAIN PRAGMA foreign_keys = 0`, which SQLite applies. In a `strict` write, `pragma_cache_size`
  and `pragma_automatic_index` return the defaults after those pragmas were set.
- A sequential table with `CHECK (id > 0)` refuses every `checked` or `script` insert on the device, because placeholders are negative.
- In `checked` mode, a Django transaction that filters with `__date` and then saves fails with `no such function`.
- After a read of 0.1.0 has shown the provisional rowid 1, an unrelated queued write that contains 1 is refused too. Forcing a
  write that contains that rowid now fails.

[results-0.2.md](results-0.2.md) has the property test's runs and those of `photos.toml`.

## Not checked

The browser and the job board, Kotlin, Swift, Android and Windows. A corrupt page, a full disk, throttling, S3 credentials,
certificate reloads and the recovery without a node. The seeded simulation, the property test, and the structure of the code.
`volume log` had no gap, but no outcome expired during that run.
