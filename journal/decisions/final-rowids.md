# Final rowids

## Problem
Release 0.1.0 let the server reassign a queued insert's rowid, and left out of the comparison whatever looked like a copy of it
(`script-runner.md`, "Rowids"). It guessed from values and column origins. A price of 3 beside a rowid of 3 was not compared, a key
from `INSERT ... SELECT` was not compared at all, and a rowid shown through FTS5 or `UNION ALL` was not noticed. Each review found
another path, because SQL can compute anything from a number. The same guess refused 4 to 31 of 32 independent offline edits.

## Options
Every option that keeps P9 by construction gives the device the final id. They differ in where a replica's ids come from.

| Option | Verdict |
| --- | --- |
| Keep provisional ids, and track them by data flow inside SQLite | The id also leaves through the application, which no tracking can follow. |
| Random 53-bit ids | No order at all, and each insert dirties a random leaf. Not measured. |
| Ranges that the volume grants to each replica | Keeps ids small. But a device can use up its range offline, so ranges must be large or there is a fallback. `ORDER BY id` no longer approximates time across devices. A `strict` max + 1 lands in the highest range, on the next id of its owner. |
| Time tick, slot and counter | Chosen. It needs nothing from the server after the first sync, and keeps rows roughly in time order. |

`measure_rowids` (an example of `lazypage-script`) counts pages, and does not depend on the machine. 500 devices make 50,000 wakes, one per
second. Each reads a job's latest events and appends four of about 130 bytes, with one index. Fetched pages are those that the wake
touches and whose current version the device lacks. Bytes are whole compressed pages, without deltas. Means of the second half:

| Rule | Pages of the file | Pages written per wake | Pages fetched per wake | Bytes fetched per wake |
| --- | --- | --- | --- | --- |
| max + 1 at commit (0.1.0) | 7,730 | 2.76 | 6.63 | 11,592 |
| Ticks, uploaded at once | 8,236 (+7%) | 2.91 | 6.92 | 11,064 (-5%) |
| Ticks, each write up to 8 hours old | 9,341 (+21%) | 4.81 | 7.61 | 13,407 (+16%) |
| Ranges of 64 | 8,845 (+14%) | 4.58 | 7.10 | 13,241 (+14%) |
| Ranges of 65,536 | 8,497 (+10%) | 4.98 | 7.42 | 14,373 (+24%) |

The guess was that ranges would win on bytes, since a device appends to a page that nobody else changes. They lose: each replica's tail is
in the middle of the B-tree, so its inserts rebalance three siblings, while the shared right edge is split without touching any.
Ticks pay the same price only for writes that were queued long before. An uploaded `checked` job update grew from 784 to 813 bytes, which
includes its settings and the digest for reused rowids.

## Layout
53 bits are 33 of time, 16 of slot and 4 of offset.

- The slot is *below* the time and the counter is the time itself. With a counter in the low bits, a replica's next id is just above its last
  one, where a `strict` bulk insert lands. Now the next id is 2^20 higher.
- The slot's bits are reversed, so eight replicas are 131,072 apart and no bits are spent on a gap.
- A replica that makes more than 4 transactions or 32 rows per second runs ahead of the clock. Its rows then sort after those of
  others. A slot has 8.6 billion blocks in all. Finer ticks would cost slots.
- The design called for a server slot, for surplus rows and for replicas that have never synced. That is replicated state, and a recording and
  its verification would get different ids from it. Instead, offsets 8 to 11 are a lane in which taken ids are skipped. It follows from the script alone.
- `INSERT INTO t SELECT * FROM s` copies hidden rowids if `t` is empty and has an index, without `OP_NewRowid`. Two devices would get the same ids, so that
  optimization is off for tables without an INTEGER PRIMARY KEY.

Placeholders of sequential tables are negative. A high one would sort where the row will end up, but a device that polls with `id > :last` would then skip every later row.

A negative placeholder failed `CHECK (id > 0)`. Substituting a likely number fails `CHECK (id >= 1000)`, and skipping the constraint also skips
its other terms. So a device evaluates a failed constraint again with NULL for each placeholder, and refuses the row only if it is still false.

An ORM keeps the placeholder as its object's identity. Translating placeholders in later statements would give one row two identities. A commit
therefore returns the numbers that it assigned, as ranges per table, and the SQLAlchemy dialect and the Django backend put them into the objects.

## Conflicts by column, and reused rowids
Comparing only assigned columns lets an UPDATE hit a new row that received a deleted row's rowid. One transaction that deletes and inserts leaves the same
pages as an UPDATE, so no inspection of snapshots can rule that out.

| Option | Verdict |
| --- | --- |
| Compare the whole row if it is the highest | Misses a delete of the two highest rows. |
| A witness: a higher row that is unchanged | Fooled by an equal row inserted again, and the highest row has none. |
| Trust AUTOINCREMENT | `DELETE FROM sqlite_sequence` and table rebuilds reuse ids. |
| A hash table of the LSNs of deleted rows | Saturates on a volume with regular deletes. |
| Each commit lists the bounds of the rowids that it inserted and deleted | Chosen (`RowidHistory`). Only an insert within the bounds of earlier deletes is kept, so appends and deletes cost nothing. Pages of unknown origin reset it. |

## Contentless FTS5
The old tokens of a document cannot be read without scanning the index. New values come from a hook in `OP_VUpdate`. With `contentless_delete`, the `origin` column of
`_docsize` serves as the row's version. The first version compared it everywhere, and every concurrent insert conflicted: FTS5 assigns a rowid by inserting a row and replacing it.
Without that option only the table's structure record can show a concurrent `delete` command. Both checks are skipped under a trigger, where the base row is compared.

## Found by the tests
`PRAGMA defer_foreign_keys = OFF` makes SQLite forget the violations that it has deferred. A `submit` token could commit orphan rows that way, without touching `foreign_keys`.

The stress test found notes that named another job. Two of its causes were `strict` inserts, whose ids are not final. Later writes did not depend on such an
insert, and a forced one kept SQLite's rule without its expectations. Every later write now depends on it, and a forced one moves to the surplus lane.

The first surplus lane skipped taken ids one at a time. A backlog of 20,000 scripts with one seed and one time then took 165 s, because each probed all earlier rows.
It now doubles its step and bisects.

## Found by a review
- Dependencies recognized a parent's key only if it was an allocated id, or text of 8 to 64 bytes. A note for the refused customer 3 committed under another customer 3.
  Now every inserted key and every referenced column counts, by a form of its value that ignores affinity and case.
- A foreign key check accepts whichever row has the rowid. The parent's bytes are now compared if the history lists that rowid. Comparing them whenever the
  history is incomplete would make every new child conflict with every edit of its parent.
- The keys of new rows in a sequential table all hashed as NULL, so `WHERE id % 2 = 0` could pick another of them. They now hash as their ordinals.
- An upsert that toggles one row twice had the same sum of changes from either start value. A change now includes its position among those of its row.
