# The cost of a long outbox on reads and writes

## Problem
A read sees the snapshot plus the queued writes. In 0.1.0 every call compared the list of queued ids
with that of the cached view, cloned the view's page map, and collected the rowids of every queued
script. Reopening replayed the whole outbox: up to 33 s for 5,000 writes.

## Options
1. **Replay faster.** A replay costs about 0.1 ms per write at best, so 10,000 writes take a second.
   The target is 200 ms. Rejected by that estimate.
2. **Store each write's pages with its outbox entry.** It multiplies the bytes of every fsync, and
   the pages are void after each sync or refusal, while the entry must stay. Rejected.
3. **Store the view in a file of its own, as a cache.** Chosen. Damage costs only a replay.

A cached view is current if the snapshot and the outbox's version are unchanged, which takes constant
time. The stored view is checked by a hash of the live entries instead. The version would be wrong
there: a refusal is not durable at once, so after a crash one number can stand for two histories.

The first layout kept an offset and a checksum for each stored page in memory. With 1 GB queued that
was a map of 250,000 entries, cloned at each save. The second stores the checksum beside the page, and
keeps one bitmap per batch. It also halves the pages held in memory, to 2 MiB.

## Results
Python binding, unoptimized build, files on disk, offline `checked` writes, one run on a busy machine.
Half of the writes update an indexed column, and half insert a row. A read follows each write. Only two
SELECT queries are pinned. Times of calls are thread CPU time, averaged over 64 calls.

| Queued writes | Write | Read | Reopening and the first read |
| --- | --- | --- | --- |
| 40 | 245 µs | 60 µs | |
| 10,000 | 282 µs | 77 µs | 49 to 53 ms, of which the read takes 6 to 7 |

1,000 inserts of 1 MiB each, in a process that had 71 to 73 MB resident before them:

| Layout | Peak memory | Reopening and the first read |
| --- | --- | --- |
| map of pages | 137 MB | 33 to 39 ms |
| bitmap per batch | 89 MB | 17 to 19 ms |

The file holds a second copy of queued photos, 1,011 MB here, until the outbox drains.

## Saving by cost
The view was saved after every 64 writes, whatever they cost. Six inserts of 10,000 rows were thus replayed at every start, in 150 to 180 ms.
It is now saved after 256 units: a page read counts 1, and a page write or a write counts 4. The same start takes 19 ms. Saving at the close
was not built, since a phone kills its applications, and the CLI would add an fsync to each command.

The rest of a start grows with the cache and the outbox, which are decoded whole. 100 MB of pages take 8 ms, and 2,000 queued writes 7 ms more.
