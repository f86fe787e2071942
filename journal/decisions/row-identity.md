# Row identity in the runner and on devices

[key-lists.md](key-lists.md) has the servers' half: the list's format, its index and the lookup.

## Problem

A queued write names rows by rowid, and SQLite reuses rowids. Release 0.3.0 kept a bounded summary of reuses. It caused 19 bugs in
1,363 lines. Some let an edit reach an equal new row (K13, K283, K412), and some listed a living row as deleted (K105, K386, K398).
Queued `strict` writes with max + 1 rowids caused 21 more, in 1,112 lines (K269, K413).

| Option | Verdict |
| --- | --- |
| Never reuse rowids | Impossible for stock hosts, explicit ids and copied rows |
| The server derives rows from pages | Pages cannot show a delete and an equal insert. Not measured |
| A larger summary | No bounded summary is exact. Each attempt traded a missed reuse for a false one (K13, K105) |
| **The writer lists its keys** | Chosen |

## The list of a commit

`script/src/keys.rs` logs each event of the preupdate hook, as runs of consecutive keys. A rollback truncates the log, and the commit
reduces it to its net effect. The alternative was to copy the net sets at each savepoint. That is quadratic for an ORM that opens a savepoint
for each row, so it was not built. SQLite does not truncate a table while the hook is set, so `DELETE FROM t` is listed row by row.

Beyond 2^20 runs, the list has only bounds and is marked as a superset. So are primary keys beyond 1 MiB.

The hook reports no DDL. The runner compares `sqlite_schema` before and after such a statement, by rowid. Release 0.3.0 used the authorizer
and the statement's tokens, which show neither shadow tables nor whether IF NOT EXISTS created anything.

## Rebuilds and VACUUM

In 0.3.0, any rebuild or VACUUM made each queued UPDATE compare its whole row. All 300 writes of
`outbox/table_rebuild_refuses_long_outbox` were refused. Now all commit.

| Proof that a rebuild keeps its keys | Verdict |
| --- | --- |
| Both tables have the same set of rowids | Wrong: `SELECT 4 / id` permutes 1, 2 and 4 |
| Both tables have the same rows | Too weak: a migration converts values, and equal rows can swap |
| Parse the INSERT ... SELECT | Not built. It needs SQLite's name resolution |
| **At each insert, a read cursor of the statement stands on that rowid** | Chosen (`current_rows.c`) |

One row can match by chance, so all rows of the statement must, with the same b-tree. A sorted SELECT has no such cursor, and its table
counts as rewritten. A DROP after a copy reads the old rowids, so the rows that were left out are listed as deleted.
A rebuild in several commits cannot be proved by one of them. Its copies are listed as both inserted and rewritten, and values decide.

VACUUM can change only hidden rowids. The runner hashes each such table with its rowids before and after it. That costs two more scans of
those tables, and assumes nothing about which ones SQLite renumbers.

## Which row a rowid means

- **Own writes.** A view has rows of the device's writes that its snapshot lacks. `replica/src/row_origins.rs` names those writes, using the
  dependency index. Naming every live write would be quadratic in the outbox. The first version searched only the outbox, and 22 of 30 edits in
  `rowids/own_sequential_number_conflicts` conflicted: a sync had removed the insert while the edit ran. The last 64 removed commits now count too.
- **Read tokens.** A token has its snapshot and the rowids that its queries returned. [token-source-rows.md](token-source-rows.md) says how it finds them.
- **Resolutions.** A resolved write keeps its original view, and accepts each listed row as of that row's insert. Release 0.3.0 moved the whole view
  forward, and needed a complete report of reuses for that. Now a row that no refusal has named only causes another conflict.

K13 and K398 demand opposite results for an equal row that returns under its explicit id. It conflicts, and `mine` applies the edit. A replaced row
also has `is_deleted_by_them`, so a program that keeps theirs for deleted rows behaves as before. One that always keeps mine got an error, and now changes the new row.

## Final rowids for queued `strict` writes

An offline or queued `strict` write takes its rowids from the replica's allocator. Its pages cannot hold a placeholder, so a sequential table
keeps max + 1, and such a write has provisional rowids (`Script::has_native_numbers`).

The plan was to delete the code for provisional rowids. None could go: the extension, an online write with a lost reply and old outboxes all
need it. Its search for a moved rowid inside a key is gone. Any colliding insert after a move is refused instead, which also covers encoded keys.

## Smaller fixes

Each case fails on 0.3.0.

| Lead | Fix | Case |
| --- | --- | --- |
| `mine` did not restore an ignored row (K310) | It does if no queued write edits that table (K348), and the rowids are final (K349) | `conflicts/conflict_omits_ignored_insert` |
| A supplied total left a trigger's copy | Refused if a trigger names the column outside its own assignment | `extension/supplied_total_leaves_its_copy` |
| CREATE TABLE IF NOT EXISTS ignored its foreign keys | Each parent that existed on the device is compared | `rowids/conditional_table_references_renamed_parent` |
| `void_rows` kept 1,024 names | It lists 65,536, and keeps a superset of the others | `rowids/void_rowid_of_long_outbox_is_forgotten` |

## Void rows beyond the limit

A void row's name never expires, so the list needs a bound. Dropping the oldest names let a write that used one commit.

| Option | Verdict |
| --- | --- |
| Refuse new writes at the limit | The replica would never write again, since only a use removes a name |
| Refuse the next write once, and forget all | The application learns nothing about the key that it uses later |
| A Bloom filter | A reported name cannot be removed, so its write would be refused forever |
| **Ranges of values, whose smallest gaps are filled** | Chosen (`void_values.rs`). It can only add names, and each refuses one write |

The test is `rowids/void_rowid_beyond_the_listed_names`.

## Tests

`rowids/generated_row_identity` numbers each inserted row in a model. `script/tests/runner/keys.rs` compares generated lists with the difference of two snapshots.

The first model failed in 41 of 80 histories on 0.3.0, and in 5 with key lists. All 5 were false conflicts, and the model now allows both causes:
values decide after a rename through the extension, and a restore to a snapshot after the view does not undo a replacement.
