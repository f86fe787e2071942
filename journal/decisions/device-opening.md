# The time to open a replica, and the CPU time of a committed write

## Problem
The targets were 10 ms for an opening and its first read, whatever the replica holds, and 10 times plain SQLite's CPU time for a committed write.
`benchmarks/device_speed.py` missed both. The stored formats had to stay as they are.

## Opening
An opening decodes both journals whole. Most of its time did not go to the decoding, but to collections that were filled one insertion at a time.
The changes were built together, so each row has its share of the profile before the change, and no timing of its own.

| Cost | Share, and of which opening | Change |
| --- | --- | --- |
| The slot table: a sort, and an insertion into a bitmap and an ordered set for each page | About 30% after a download | One pass, and a hash set |
| Up to one byte of records for each byte of the index's checkpoint | 44% behind 270 KB of syncs, beside a checkpoint of 680 KB | A checkpoint once the records have an eighth of its size. A page set is decoded by appending |
| A list of all index entries, and three hash lookups for each | 7% after a download | Entries are inserted as they are decoded, with one lookup |
| An insertion for each key that a queued write has written | 26% behind six bulk writes | The dependency index is built in bulk, at its first use |
| The general CBOR functions for numbers and variant tags | 6% after a download | Direct reads of the header |

CPU time in ms, with 100 MB of pages. These are medians of 21 openings in one run, at a load average of 280. The hash set came later.

| Replica API | After a download | After 120 commits | 2,000 queued writes | 10,000 | Six bulk writes |
| --- | --- | --- | --- | --- | --- |
| Before | 15.0 | 24.5 | 26.3 | 77.7 | 22.7 |
| After | 9.0 | 6.8 | 17.9 | 59.5 | 13.5 |

The earlier checkpoints cost writes. The index of 100 MB of pages is now written again after 100 KB of records instead of 700 KB, which is about 100 syncs.

The final build, `b893e608`, and the one before the changes, `aa08a340`, ran once each, one after the other. The machine's speed changed between them: plain SQLite's
write took 0.09 ms beside the first, and 0.12 to 0.26 ms beside the second. So this comparison overstates the gains, and the writes' ratios to SQLite are worse in the faster run.

| ms, before; after | Empty outbox | 2,000 queued writes | Six bulk writes | Queued write | Committed write |
| --- | --- | --- | --- | --- | --- |
| Replica API | 32.5; 7.4 | 45.2; 16.8 | 42.0; 10.7 | 0.39; 0.34 | 2.64; 1.45 |
| Extension | 19.8; 10.4 | 50.1; 35.6 | 43.0; 14.6 | 1.63; 1.17 | 3.72; 2.51 |

### What remains
The time is still linear in the pages and in the queued writes. No reader can skip either journal: a later record can replace any entry. Two designs would end that, and both change a format.

- The index as a sorted array of fixed-size entries, with a checksum for each block. A lookup reads one block, and the records form a small table in front of it.
- A summary of the outbox in each record: the digest of the live entries, and the keys for read tokens. The stored view then needs no entry until the first write or sync.

Decoding on a second thread was not built. The browser has none, and it saves no CPU time.

## The extension's queued write
| Cost | Share | Change |
| --- | --- | --- |
| A second fsync. Behind 45 queued writes, the derived script names so many of them that it exceeds 2.5 KiB | 8% | The journal takes scripts of up to 3.5 KiB |
| The parsing of the table's definition at each COMMIT | 3% | It is kept with the schema |
| The insertion of each child of an interior page into a bitmap | Up to 3% | The children are sorted and appended |

Together they lowered a write from 1.98 to 1.62 ms in one run. The first has a price. Behind 2,000 such writes, the journal has 11.5 MB instead of 5.8 MB,
and an opening takes 0.5 to 4.6 ms more (three runs). The outbox's memory limit is also reached after about half as many of them.

The rest is flat. The recording of the derived script takes 18%, the comparison of the b-trees 8%, the compression of pages 7%, and the remaining fsync 6%.
The recording proves that the write can be retried, so it cannot be deferred.

## The committed write
A `strict` write carries a sync. So it makes four fsyncs where SQLite makes one: its entry, the pages, the index and the move.
In the extension's profile, that sync takes about 35%, the derivation of the script 27%, and the network threads 19%.

A commit proves that the replica was at the head, so its sync brings only the device's own pages. A series of `strict` writes could sync after every 16th,
as `checked` writes do. By the profile, that would meet the target in the Python interfaces. It was not built, for two reasons:

- The manual says that the snapshot moves with each `strict` commit. A program that uses the LSN to invalidate a cache would show old rows.
- A sync refreshes at most 12 changed pages that no learned query reads. A device would lose the pages that it has just written, and miss them offline.

A new page that a small `strict` write has allocated is already not kept. After 2,860 commits on a downloaded volume, an offline read failed on such a page with `NotResident`.
`cache_staged_pages` keeps the pages of a large write, and could keep these too.
