# Key lists

## Problem

A queued write names rows by rowid, and SQLite reuses rowids. Pages do not show whether a row was updated, or deleted and
inserted again. Release 0.3.0 kept a bounded history of reused ranges in each volume's state. Each bound lost an edit
(K13, K283, K412) or refused a good one (K105, K386, K398). Those files list the failed attempts to tune it.

## Who knows the keys

| Option | Verdict |
| --- | --- |
| Never reuse a rowid | Impossible for stock SQLite hosts, explicit ids and copied rows |
| The server derives rows from pages | A leaf does not name its table, and pages cannot show a delete with an equal insert. Not measured |
| **The writer lists its keys** | Chosen. The script runner has them, and a `write` token is already trusted with pages |

The list is in the outcome record, so it expires, and survives a rebuild, with that record. It is stored as bytes, which followers and
compactions copy without decoding. A model of the field service mix gave 1.35 rowids and 5.5 compressed bytes per commit, or 9.8 bytes with updated keys.

## What counts as a replacement

The first design took any insert of a rowid after the write's view for a replacement. Every write behind another commit would then
need a lookup, and would have to name its device's own inserts.

A row of the view can be replaced only after it is removed. So the rule needs both a removal and an insert. The volume's *catalog* has the last
removal of each table, and a table without a later one needs no lookup. A restore or a commit of raw pages counts as a removal of every row.
The file of K13 has the later rules for restores and renames.

The index keeps only the last commit for each rowid and event. A view that lacks an earlier commit also lacks the last one. A lookup therefore costs
at most one block of each layer for each event, however often the row has changed. The price is one false conflict: a restore to a snapshot *after* the view does
not undo a replacement, because an earlier one may be hidden behind it.

## Which rowids are looked up

| Option | Verdict |
| --- | --- |
| The device sends them, and the lookup precedes the turn | Not built. It adds bytes to every write. A partial expectation, a recording on the server and an old outbox do not have all rowids |
| The runner gets all replacements since the view | Not built. Its cost grows with the device's age |
| **The runner reports the rowids that it asked about** | Chosen. The code that relies on a row is the code that reports it |

The node looks those up before it proposes the result, and repeats the run if one is not kept. In the volume's turn, it does so only from memory, and for a
bounded amount of work. Otherwise the request leaves the turn, as after a page miss. A read token does carry its rowids, since the server cannot tell which rows it showed.

## Own writes and resolutions

A first draft listed the device's own transaction ids, and ignored their entries. That is wrong if an own insert into a sequential table takes the
number of a row that the view still shows. An *origin* instead moves the view of stated rows to a later commit. The same field records the rows that
`mine` has accepted, so a resolution keeps its original view, and a conflict may omit rows safely.

Origins seemed unnecessary for reserved rowids. They are needed after a restore or a commit of raw pages, when an insert alone counts.

## Table ids

An index by name would have to follow a chain of renames, with an upper bound on the LSN for each name. An index of last commits cannot answer that.
So the sequencer assigns ids, and devices send only names. The catalog remembers which tables have had each name.

At first, a name that a restore brought back got its previous id. After an undone rename two names shared that id, and a swap of their tables changed
nothing. The model test found that in a later run, after 1,540 histories. Such a name now gets a new id, and 60,000 histories pass.

## Huge commits

Above 65,536 ranges, a list fills its smallest gaps and is marked as a superset. Marking the table as rewritten would be smaller, but it lets an equal row pass.
After one commit replaced every third of 300,000 rows, the edits of 4 replaced rows were refused, and so were 2 of 4 edits of rows between them.

## The upgrade

The old history is frozen, and answers for the commits before the first list. Its bounds of deleted rowids also connect a delete before the
upgrade with an insert after it. A `strict` write that an earlier release queued names its tables by 32-bit hashes, so it counts as a commit of raw pages.

## Cost

`hot.toml` ran at scale 0.1 in `checked` mode, with 4,845 commits. A variant also inserts a job in 25% of its writes, and deletes that job, if it exists, in 48%.
`perf` sampled the three node processes for 80 s. The build had optimization level 1, the machine was loaded, and each row is one run.

| Workload | Lookups per write | Repeated runs | Samples in key list code | Per commit |
| --- | --- | --- | --- | --- |
| `hot.toml` | 0 | 0 | 185 of 20,082 (0.9%) | About 0.12 ms |
| With deletes | 1.1 | 0 | 418 of 25,369 (1.6%) | About 0.26 ms |

The figures exclude the SQL workers, which produce the lists. No optimized build was compared with 0.3.0.
A first profile showed no sample at all, because the executable had no symbols.

## Tests

- `crates/core/tests/keys.rs` compares fates with a model that numbers each row.
- `crates/shard/tests/replica/keys.rs` compares lookups with a scan, across flushes, compactions, restarts and a rebuild.
- `rowids/replaced_rows_are_found_in_layers` has 20 ranges in one commit. Without key lists, all 20 edits reached other rows.
- `upgrade/upgrade_keeps_replaced_rows`.
