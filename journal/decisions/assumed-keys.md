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

A loop can lack a part of the key, as a scan of `(job)` does for `UNIQUE(job, tag)`. If its statement has several such loops, each stores its parts in an ephemeral
index, and the one that completes a row checks its key (`partial_keys_parts.c`). A statement that lacks a part in all its loops cannot show the key, so `count(*)`
counts both rows. `bug-k11-offline-read-shows-duplicate-key.md` proves that this is no wrong answer.

| Option for a loop without the key | Verdict |
| --- | --- |
| Fail if the table has assumptions | Each offline insert with a UUID would break every count and covering index of its table. Not built. |
| Look up each selected row in the table, if it is resident | `count(*)` would take a seek for each row, and the rows that are not resident stay unchecked. Not built. |
| Fail only if the statement's loops together have all parts | The extension's scan has all loops, so any junction table would become unreadable there. Not built. |
| Combine the parts of each row | Chosen. It is exact, and a statement with one such loop skips the code. |

The bounded search at the write stays. If it finds the other row, the application gets SQLite's own error at once.

The extension's host has no patch. Before it gets such a view, the bundled SQLite scans the resident pages of each table that has assumptions, and of its indexes.
It uses one statement, which combines the parts of keys. A table with a duplicate becomes unreadable. The scan runs once for each state of the view, so its cost grows with the resident rows. It was not timed.

## Cost
Servers and complete views generate no check. A partial view does one lookup for each selected row and index, and up to two more if that index has assumptions. It was not timed.

## Wrong guesses
- SQLite opens a table's cursor with only as many columns as the statement uses. A check read past them. `SQLITE_DEBUG` showed it; the new test did not, because its
  table has a generated column, which switches that optimization off.

## Evidence
`no_query_shows_two_rows_with_one_key` combines 8 kinds of unique index, 3 primary keys, 2 encodings and 6 plans. In 500 seeds, the device accepted 418 writes that violate
a key, and no read showed a duplicate. The 4,289 reads after valid writes had the rows of the complete database.

`no_query_combines_a_duplicate_key_from_several_indexes` covers 10 ways to split a key, with 3 primary keys and 2 queries.
