# Compressing the pages of a reply, and the requests

## Problem
A cold query fetches about 20 pages. Sent as they are stored, each compressed by itself, they take 32 KB, or 260 ms on the bad link.
Interior and index pages are the worst: 2.0 to 3.1 KB each, against 1.5 KB for a leaf full of text, although they hold little
information. Their child numbers, keys and cell pointers ascend, so nothing repeats and zstd finds no match.

## Options
Replies were captured from simulator runs and compressed offline. Mean bytes per reply, with zstd level 3 unless noted.

| Encoding | Cold list, small volumes | 20 to 30 pages, 400 MB volume | 4 to 7 pages |
| --- | --- | --- | --- |
| Singly, as stored (level 1) | 32,026 | 54,747 | 9,204 |
| Together | 25,775 | 45,419 | 8,628 |
| Parse b-tree pages, subtract the previous cell and pointer | 20,872 | 32,995 | 6,778 |
| The same, in columns | 20,460 | 31,514 | 6,611 |
| **No parsing: a delta filter with a stride per 128 bytes** | 18,718 | 30,572 | 6,299 |
| The filter, except on table leaves | 18,178 | 29,584 | 6,093 |
| Parsing for cells, the filter for unused space | 18,048 | 29,533 | 6,089 |
| Columns, with unused space zeroed (changes the bytes, so not possible) | 15,411 | 25,341 | 5,214 |

I expected a parser of SQLite's format to win. It lost to the blind filter, because a page that has been split keeps its old cells
in its unused space, which are a quarter of the compressed bytes and must be sent exactly. The filter finds their stride too. It is 40
lines, works on any page content, and is within 4% of the best combination. A block is filtered if 45 of its 128 bytes equal the
byte one stride earlier; at a threshold of 20% text is filtered too, and the first column grows to 21,179.

Level 1 gives 2.5% more bytes than level 3. Level 5 gives 2.5% fewer, and level 6 took 3.6 times as long. Level 3 costs the node about
0.5 ms per cold query and 30 µs per single page. More than 512 KiB of pages at once are a scan, and are sent as stored. A frame is
now up to 32 KB of stored pages, not 8, so a reply that is cut off loses up to 150 ms of the bad link.

[wake-round-trips](wake-round-trips.md) has the effect on a wake: 158 ms on small volumes and 236 ms on the largest, of which the
filter is 80 and 186.

## Requests
The later requests of a wake repeat the SQL and the held pages of the first. So the first request, without its token, is the zstd
dictionary of the connection, at 4 KiB of the node's memory. A warm `read_job` shrinks from 463 to about 100 bytes, and the first write
from 875 to about 520: 29 ms per warm wake. The token is left out so that the length of a request with text chosen by someone else
cannot reveal it. A forwarded request travels uncompressed.

## Decompressed pages on the node
Decompression was 4.5% of the servers' CPU at peak load. Prefetches now share 64 MiB of decompressed page versions. On `peak.toml` at
scale 0.02 (a development build, one node, one pair of runs) the node used 33.6 CPU s with the cache and 33.9 without, which is within
the noise. I had expected more. Its gain at full scale, and on a hot volume in `checked` mode, was not measured.

## Level 1 for replies
A later profile showed zstd level 3 at 4.1% of a node's CPU time, mostly cache misses in its hash tables. Since [early-rows](early-rows.md),
the application does not wait for most pages, so replies use level 1. A cold query's pages grow by 2.5%. The CPU gain was not measured by itself.
