# Unique keys that a partial write assumes to be unused

## Problem
A write whose index leaf is missing assumes that its key is unused (`partial-writes.md`). Another row with that key can be resident in the table
or in another index, so a read showed both (K11). The write searched only 256 pages of the table. It covered no expression index, partial index or WITHOUT ROWID table.

## Options
| Option | Verdict |
| --- | --- |
| Never assume | Each offline insert with a UUID would make its pinned table unreadable. |
| Search all resident rows at each write | An insert took 11 ms instead of 1.1 ms with 2,000 resident pages, and 87 ms with 20,000. A page that arrives later is missed. |
| Seek each selected row's key in the unique index | It needs no new state. But the deletion of a divider makes its subtrees unknown, with the keys in them. Not built. |
| Keep the keys in a Rust set | It would not roll back with a savepoint, and each write would copy it. Not built. |
| Compare records when a cursor moves | The b-tree layer cannot evaluate an index's expression or condition. Not built. |
| Keep the keys in a b-tree of the view, and generate a check in each loop | Chosen. |

## Design
`partial_keys.c` stores the hash of each assumed key with the hash of its row's primary key. The b-tree is outside the schema, and the header's unused bytes name its root.
On a partial view, each loop of a WHERE clause computes the unique keys of the row that it selects. It gets `NotResident` if another row has claimed one.

An assumed rowid or primary key is the reverse case: a secondary index has the other row's entry. The new row records its entries, and any other entry with its key fails.

A loop that cannot compute a key, such as a scan of an index without those columns, checks nothing. It cannot show that key either. So `count(*)` counts both rows.
Two indexes that each have a part of a composite key are not combined.

The bounded search at the write stays. If it finds the other row, the application gets SQLite's own error at once.

The extension's host has no patch. Before it gets such a view, the bundled SQLite scans the resident pages of each table that has assumptions, and of its indexes.
A table with a duplicate becomes unreadable. The scan runs once for each state of the view, so its cost grows with the resident rows. It was not timed.

## Cost
Servers and complete views generate no check. A partial view does one lookup for each selected row and index, and up to two more if that index has assumptions. It was not timed.

## Wrong guesses
- SQLite opens a table's cursor with only as many columns as the statement uses. A check read past them. `SQLITE_DEBUG` showed it; the new test did not, because its
  table has a generated column, which switches that optimization off.

## Evidence
`no_query_shows_two_rows_with_one_key` combines 8 kinds of unique index, 3 primary keys, 2 encodings and 6 plans. In 500 seeds, the device accepted 418 writes that violate
a key, and no read showed a duplicate. The 4,289 reads after valid writes had the rows of the complete database.
