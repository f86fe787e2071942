# Recording and re-executing transactions

## The preupdate hook without libclang
| Option | Verdict |
| --- | --- |
| rusqlite's `preupdate_hook` feature | Needs libclang. |
| `LIBSQLITE3_FLAGS` in `.cargo/config.toml` | Does not reach `cargo install --git` or dependent crates. |
| `update_hook` | No row images; misses WITHOUT ROWID tables and REPLACE. |
| A second copy with the same symbols, first in link order | Would replace the application's own SQLite. |
| A second copy of the same amalgamation, with prefixed symbols | Chosen. It costs a second compilation of SQLite. |

The private copy also allows what a shared one must not: our own allocator, no global memory
statistics, and the same planner options as the wasm32 build (no STAT4).

## What is compared
The design compares the *sequence* of (table, operation, key, old row). Two changes were needed.

- A new index changes the order in which rows are visited or returned. Updates, deletes and results
  without `ORDER BY` are therefore hashed as multisets.
- With assigned rowids left out, `INSERT OR IGNORE ... VALUES (a), (b)` looks the same whether it skipped
  a or b, and `SET x = (SELECT ...)` passes whatever it reads. So new values are hashed too, summed by
  column, which lets the recorder leave out afterwards a column that received a provisional rowid.

FTS tables are compared through their `_content` or `_docsize` shadow table. R*Tree keeps coordinates
only in node blobs, and rewrites `_rowid` rows when nodes split. Decoding nodes would duplicate its
format, so a statement that writes one runs twice: once, rolled back, to learn the ids.

## Size on the uplink
Job update mix, postcard bytes per transaction before compression (`measure_runner`):

| Form | Bytes | At 256 kbit/s (calculated) |
| --- | --- | --- |
| SQL and parameters alone | 669 | 21 ms |
| With digests, and 2 bytes per column name (uploaded) | 784 | 25 ms |
| With the rows themselves (kept in the outbox) | 2,232 | 70 ms |

The server returns the rows that it found, and the device adds those that it expected.

## Rowids
This section describes release 0.1.0. `final-rowids.md` says why it was replaced.

Every workload write appends to `job_event`, so an assigned rowid cannot simply be compared.

| Option | Verdict |
| --- | --- |
| Always require the same rowid | Any two concurrent writes conflict. |
| Never compare | A later write can point at another device's row. |
| Provisional rowids from a range that the server never uses | SQLite has no such setting, and applications would store those ids. |
| Guard every later write that mentions the number | In a new database, job 1 and event 1 collide, and independent writes conflict. |
| Pin a rowid once a result can reveal it, and guard the writes that name it | Chosen. |

"Can reveal" comes from the authorizer's list of columns read, plus the columns into which SQL copied
such a rowid. The authorizer does not report RETURNING columns, so those count as reading every table
that the statement writes. It does report the parent key of a foreign key, which guards even a rowid
that the application only predicted.

An independent review found three holes. Generated columns and `sqlite_sequence` revealed rowids
unnoticed. A later write that uses `id + 1000` cannot be guarded by value, so such an observation now
makes every later write depend on the insert. And keys were left out of the comparison for every row
above the lowest inserted rowid, so after inserting key 1, an update could move from row 5 to an equal
row 6; now only an unbroken run of own rows at the top of the table is compared without keys.

Known imprecision, all on the side of a conflict: a computed column such as `count(id)` pins; a queued
update of a row that holds a copy of a reassigned rowid conflicts with the device's own earlier write.
Not caught: a rowid that the application predicts without reading it and stores without a foreign key.

## The sandbox
Each of these was wrong in the first version.

- `CREATE TRIGGER temp.name` is reported to the authorizer as a trigger of `main`, and stayed on the
  executor's connection. A test found it. Inserts into the temporary schema are now refused.
- SQLite checks for interruption only between instructions, and one `instr` or LIKE on values of several
  megabytes is quadratic. Those functions are wrapped with a bound on the product of the lengths. Other
  single calls are bounded only by the 16 MiB value limit.
- 1,000 nested triggers overflowed a stack of 1.4 MB, too near a thread's 2 MiB. Lowering the trigger
  depth to 100 would also refuse legitimate cascades, which use the heap. The allocator now fails below
  768 KiB of stack, and the test passes on 1 MiB.
- The table metadata was reloaded for every DDL statement: the test with 3,000 of them took 15 s, and
  takes under 1 s without that.

The time limit counts the thread's CPU time, so that a paused node or a slow fetch cannot turn a valid
write into a final refusal. The memory limit is per thread, because SQLite's own covers the process.

## Roofline
The executor cannot beat plain SQLite on the same statements: about 55,000 job updates/s in memory,
against 44,000 for `script` and 29,000 for `checked` (`results-sql.md`). The gap is copying each changed
page into the journal and the result, and for `checked`, hashing and sampling rows. Plain SQLite is not a
perfect bound: in a profile, much of its time went to `pcache1TruncateUnsafe`, which walks the cache's
whole hash table, and on the loaded development machine it was the slower of the two.

## Deleting a row that has a newer column

At first only the recorded columns were compared, so a DELETE or REPLACE from before a migration discarded another device's value in
the added column without a conflict. Requiring NULL there would make every `ADD COLUMN ... DEFAULT` a conflict, and evaluating the
default would run schema SQL inside the preupdate hook. So the value is compared with the default's literal text. A default in any
other form, or a backfill, gives a conflict, which is the safe side.

## Four limits of `checked` mode that were silent

**DDL and header pragmas.** The preupdate hook reports neither, so `DROP TABLE` discarded other devices' rows, and
`PRAGMA user_version = 2` overwrote a 3.

| Option | Verdict |
| --- | --- |
| Refuse DDL in `checked` mode | Queued `strict` writes are recorded in that mode too, so no migration could be made offline. |
| Compare the schema cookie | Any unrelated migration conflicts, and the dropped rows stay uncompared. |
| Compare the difference in `sqlite_schema` and the header, and scan the tables that are dropped, narrowed or created | Chosen. The statement reads those tables anyway. |

**Order from a view.** Hashing every result in order would make a new index a conflict. The authorizer names each view
that a statement expands, nested and flattened ones included, so their definitions are searched for ORDER too.

**A stored value derived from a rowid** (`'J' || NEW.id`). SQLite has no data flow analysis, and its rowid assignment cannot
be shifted for a second run that would show which values move. So a column is marked as derived if the statement can read
a provisional rowid and the new value is not the old one, NULL, the default, a literal or a parameter. Reading it is then
like reading a generated column. That rule alone marks `SET version = version + 1 WHERE id = ?` after any queued insert
into the table, and each later read of `version` would pin. Without a query or a trigger, a value can come only from the
row that it replaces, so such a statement marks a column only in a provisional row. This also covers `script` mode. A
trigger that sets a timestamp `WHERE id = NEW.id` is marked needlessly, which can cost a conflict.

**A predicted rowid** stays a limit. `INSERT INTO note VALUES (101)` with a predicted job id and with a quantity of 101 are the
same input, so any rule either misses the first or refuses the second; see the table under "Rowids".

## A rowid that is only bound
Recording treated `bind` values as seen by the application, although no API returns them. `INSERT ... RETURNING id` with
`bind` therefore pinned its rowid, and conflicted with every concurrent insert. Now only returned rows count, and a
rowid column that an insert returns only to later statements is left out of the digest; its copies follow the server's rowid.
On `hot.toml` in `checked` mode at half load (20 s, one run each on the shared machine), conflicts fell from 11.8% to 3.2%.
Other changes landed between the two builds; from the mix, the 9% of writes that insert a job explain the difference.

## Cost of a verification on a pooled connection
`measure_runner MODE` runs 2,000 job updates as a node does, with an empty page cache for each. Instructions are counted by callgrind, in a
release build. Both columns are per transaction, and each row includes the ones above it.

| Change | `checked`: instructions | Allocations | `script`: instructions | Allocations |
| --- | --- | --- | --- | --- |
| Final rowids, with `cell_size_check` | 294,000 | 150 | 243,000 | 47 |
| Skip the size of cells that cannot reach the end of the page | 256,000 (-13%) | 150 | 206,000 (-15%) | 47 |
| No samples, and no copies of equal column lists; a conflict runs the script again to collect its rows | 228,000 (-11%) | 71 | 206,000 | 47 |

`checked` fell from 1.21 to 1.11 times `script`. A recording takes 313,000 instructions and 200 allocations.
The guess was that the comparison would dominate. It was `cell_size_check`, with 25%, because it visits every cell of every page that is loaded.
Hashing the schema's pages for the pool's key took another 14% of the first row.

The mix compiles no statement again. A bound LIMIT or LIKE pattern does cause that. `SQLITE_DBCONFIG_ENABLE_QPSG` would prevent it, but it also stops such a
LIKE from using an index, so it stays off.
