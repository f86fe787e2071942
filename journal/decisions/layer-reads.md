# Summaries, lookups and the node cache

Figures are from `layers_benchmark large` unless stated: 5 million pages, then 500,000 commits that each
write two hot pages and three uniformly random ones, which changes 1.3 million distinct pages. The
store is in memory and the cache is 1 GiB without a disk tier. The machine was a 32-core EPYC VM with a
load average of 7 to 50, and repeats differ by up to a factor of two. Every result is compared with a
model.

## Summary (A, B]

A layer inside the range gives its bitmap. The cost is in the one or two layers that A or B divides.
One option was a second index by LSN, in slices with a bitmap each. It doubles the index, so a scan of
the page index was tried first, and was enough. Decoded index blocks are columnar, and the scan sets
bits in a dense container without branching.

| Range | Pages | First version | Final, median of 20 warm calls, two runs |
| --- | --- | --- | --- |
| (1, head] | 1,315,077 | 11.5 ms | 3.1, 3.3 ms |
| (2, head] | 1,315,074 | 10.8 ms | 6.3, 6.9 ms |
| (250,000, head] | 706,816 | 8.0 ms | 4.1, 5.0 ms |
| (head - 1,000, head] | 3,052 | 0.21 ms | 0.24, 0.25 ms |
| (2, 250,000] | 707,332 | 31.5 ms | 8.9, 10.3 ms |

- The first version branched on each chain when B divides a layer. A second branch-free pass over the
  older versions took the last row from 31.5 to 20.0 ms by itself.
- A layer whose whole index is inside the range gives its bitmap, even if its records start at A. That
  is the case after an import, and halves the first row against the second.
- The rest came with wider tiers, which change the layer that is divided. The cost follows that layer's
  size, not the number of commits: one run with narrow tiers took 11.3 ms for the third row.

A first call, which decodes the index, takes up to 90 ms. Roofline: 12 B an entry is 16 MB for 1.3
million chains, or about 1.6 ms at an assumed 10 GB/s. Uniform writes are the worst case for the size of
the set.

## Outcome lookup

Nearly every lookup is for an id that is absent. A Bloom filter for each block of records would give a
false positive on most searches of 500,000 commits at the usual 1%, and one for each layer does not say
which block to read. A sorted list of 32-bit fingerprints with block numbers costs 5 B a record and does
both. An absent id takes 55-83 µs from 500,000 commits back, and 0.5 µs from 1,000 back.

## Reads from memory

2.1-2.3 µs a page over 30 distinct pages, and 12-15 µs over 1,000 random pages of the 20 GB volume,
through 8 layers and before decompression. The code is the same, so the difference is presumably
cache and TLB misses; a profile put the index search first. Replacing CRC-32C, second in that profile,
by XXH3, and removing one binary search, made no measurable difference on the 1,000 pages (18.3 before,
19.7 µs after).

## Skipping layers

A read tested the bitmap of every layer down to the page's, at one cache lookup for each root: 2.7% of the machines' CPU
at peak, in the cache and the layer code. Keeping roots in the manifest would break the bound on an idle volume's memory.
A manifest entry instead has 256 bits, one for each changed page index modulo 256. That is exact for a small volume, and
selective for a young layer of a large one. With flushes every 10 s, in 10 minutes of `scale_out.toml --scale 0.02`, it cut
the roots that a read opens from 3.6 to 1.02. It adds 32 B to a layer, and a third to a checkpoint.

## Cold reads

With 30 ms added to each request, in MB/s of uncompressed pages:

| | Read-ahead within an object, 3% of the cache for new blocks | Read-ahead within a layer, 50% for new blocks |
| --- | --- | --- |
| Scan, one page at a time | 64 (4,386 requests) | 219-232 (about 1,250) |
| Scan, 4 batches of 1,024 in flight | 382 | 398-427 |
| 30 random pages, one batch | 0.16 s | 0.19-0.23 s |
| 30 random pages, one after another | 2.0 s | 2.0-2.1 s |

Without the delay, scans reach 725 to 1,200 MB/s.

- Read-ahead keeps no state: a miss probes whether the bytes before it are resident, and fetches four
  times that length, up to 16 MiB. Done by object, the window started again at each of the import's
  1,200 objects. It now follows the layer's offsets across objects.
- The cache library keeps 3% of its capacity for new entries by default, so flushed blocks were evicted
  before compaction read them. Raising it to half cut the gets of `layers_benchmark fleet` from 434 to
  99 per 1,000 commits by itself. Its share of the scan's gain was not measured separately.
- A random page of a large cold volume costs two round trips, for the index block and the chain. Loading
  the whole index on first use would halve the last row, at about 30 MB for each large volume that is
  touched. It was not done: about 250 fetches of 128 KiB load it anyway on a busy volume. A layer of up
  to 1 MiB is fetched whole, so a small volume costs one round trip in all.

### On `lazypage store`

The sizes above suit S3, where a request costs 30 ms whatever its length. A store answers in 0.4 ms, and the bytes cost
more: in its first 90 s, `peak.toml` at scale 1 fetched 16 KB for each commit, about 0.4 ms of CPU in the VMs' network. So
with stores, a miss fetches 32 KiB, and a layer is fetched whole up to 128 KiB. `peak.toml --scale 0.05 --load-multiplier 2
--cold-caches` in script mode, with caches of 100 MB in memory and on disk, 90 s, one run each:

| For each commit | Gets | Bytes |
| --- | --- | --- |
| 128 KiB and 1 MiB | 0.106 | 16.1 KB |
| 32 KiB and 128 KiB, with the filter above and flushes every 30 s | 0.145 | 8.2 KB |

A read also goes to the store on the node's own machine if that has a copy, which on three machines it always has.

The disk tier used to get a copy of every block. With the default sizes, which are equal, it then held little that memory
did not, and cost 6 KB of writes for each commit. It now gets only the blocks that memory evicts.

## Import

Staging precompressed chunks from one task and sealing them ran at 431 to 945 MB/s of pages in four runs.
Sealing 5 million pages takes 1.5 to 2.7 s of that. Compression and the network are not included.
