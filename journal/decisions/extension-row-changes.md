# Recovering the extension's offline COMMITs

## Problem
The application's SQLite gives the extension pages, not SQL. In release 0.1.0 an offline COMMIT was queued as
pages. Any other commit made it stale, and it could then not be read, retried or forced. Three inserts into
one table were lost to an insert into another.

## Options
Only the last two were built.

| Option | Verdict |
| --- | --- |
| The pre-update hook, or the session extension | Neither is in the table of functions that SQLite gives an extension, and many builds lack them. |
| Capture SQL with `sqlite3_trace_v2` | Takes a hook that belongs to the application. A replay differs for `random()`, the time and the application's functions, and incremental blob writes have no SQL. |
| Compare all tables with SQL, on both versions | Needs every page. A device holds under 1%. |
| Derive rows only after a refusal | Needs the old snapshot's pages days later, and finds out too late that it cannot be done. |
| Make an offline COMMIT fail | Landed first, as the safe state. |
| Compare the b-trees at COMMIT | Chosen. |

## The comparison
SQLite reaches a row from its root. So the comparison descends only into pages that the connection has read
or written, and those are resident. It compares the cells of the pages that differ.

Three cases needed care:
- An update of equal length, or an incremental blob write, can change an overflow page and leave its leaf
  clean. If a dirty page is still unexplained, the chains of the unchanged cells are searched for it.
- The rows include the effects of triggers and cascades, so the script runs with both off. A review
  found that a retry could then leave an orphan. Guards at the end of the script now check each affected key.
- A hidden rowid can be taken by the time of a retry. Dropping it would break P9, and keeping it would make the
  write impossible to force. The INSERT uses it only if it is free: a retry then gets `Conflict`, and a forced
  write gets a new rowid.

The script is recorded on the base at once. That gives a retry its expectations, and proves that it can run.
If it cannot, the offline COMMIT fails.

The write stays `strict`. Sending the rows as a `checked` write by default would avoid most refusals. But the
extension does not know what the transaction read, so that would break P8.

## Result
A seeded test runs 200 random transactions on 8 databases, with page sizes of 512 to 4,096 bytes, auto-vacuum,
UTF-16, WITHOUT ROWID, generated and added columns, triggers and cascades. After another device's commit and a
retry, every table equals that of plain SQLite, rowids included.

An online COMMIT of up to 1 MiB is derived too, because it stays queued if its reply is lost. The time that
this adds has not been measured.

## Taken rowids
SQLite gives a new row the highest rowid plus one, so two devices that insert into one table choose the same one. The
offline COMMIT could then be neither resolved nor forced, and it blocked every later one.

| Option | Verdict |
| --- | --- |
| Final rowids in the host's SQLite | It lacks the patch. Not possible. |
| Treat the two rows as versions of one, as for an explicit key | "Keep mine" would overwrite an unrelated row. |
| Drop the key from the INSERT | Its children and later COMMITs would name the other device's row. |
| Renumber the row when the application keeps its write | Chosen. The resolution reports each new rowid. |

The derivation marks an INSERT whose rowid continues the table's last one, since only then can SQLite have chosen it. An
employee number that the application supplied is never renumbered. Declared foreign keys follow, also through a table whose
key is itself a foreign key. An equal number in any other column may or may not mean the row, so it stops the renumbering until
the write is forced. That check has false alarms in a nearly empty table, whose rowids are small. It does not cover another table's own rowid.

The new rowid is the next free one, not one from the allocator. It keeps ids small and suits sequential tables. If another
device takes it first, the write is renumbered again.

An UPDATE that points another device's row at the new one keeps its old values and its expectation, and a second statement corrects
the key. Recording it again would have overwritten that device's changes.
