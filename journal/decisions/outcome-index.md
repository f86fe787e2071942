# Each layer indexes its outcomes by transaction id

## Problem

The duplicate check of a write loaded every filter from its creation LSN on: 5 bytes for each commit. With a supplied id and empty caches it read
3.0, 5.9, 8.5 and 10.5 MB after 0.5, 1, 1.5 and 2 million commits. At 400 commits/s, 45 days would need 8 GB.

## Options

| Option | Verdict |
| --- | --- |
| One sorted filter for each layer, with its directory in the root | The root grows by about 0.1 byte for each commit, so it alone has 200 KB at 2 million (calculated). |
| Sort the records themselves by id | The volume's log and the record floor need them in LSN order. |
| Sort in memory at each merge | Memory would grow with the history. |
| A B-tree whose entries have an LSN | Any number of refusals can share one LSN. |
| A B-tree whose entries have the outcome's number, with its top node in the manifest | Chosen. A merge streams the leaves and shifts the numbers. |

Only the chosen one was built. A node has about 2 KB, and 256 entries. So 65,000 outcomes need two levels, 16 million three, and 4 billion four.
A lookup reads one path in each layer, in parallel.

A normal miss fetches 128 KiB, which would be 3 MB for one node of each of 24 layers. So nodes and record blocks are fetched by their exact range.
Nodes stay encoded in memory, at about 7 bytes for each outcome. The limit on a volume's pinned metadata rose from 128 to 192 KiB, to hold as many outcomes as before.

A layer of an earlier release keeps its filters until a merge rewrites it. Such a layer does not grow.

A lookup that finds no entry lets a write apply. So the writer fails unless it has indexed as many outcomes as it has stored.

## Results

`benchmarks/cold-reads/measure_outcome_lookup.py`, one run. These are all layer bytes that the servers read for one write, after a restart with empty caches.
The figures of 0.3.0 above 0.5 million commits are those of the problem statement, from an earlier run.

| Commits | 0.3.0, supplied id, KB | Supplied id, KB | A device that has never synced, KB | Stored, MB |
| --- | --- | --- | --- | --- |
| 0.5 million | 2,883 | 9, 9, 5 | 9 (0.3.0: 2,490) | 39 (0.3.0: 36) |
| 1 million | 5,900 | 283, 16, 16 | 23 | 78 |
| 1.5 million | 8,500 | 418, 18, 17 | 18 | 117 |

The first write also reads the volume's pages, at 128 KiB for each miss. A write that needed no lookup read 262 KB in the last two rounds.

**The cost.** In 0.3.0, the first lookup cached all filters, and later ones took 10 ms. Now a lookup of an arbitrary id mostly misses a leaf, and
takes 40 to 80 ms until the leaves are cached. That concerns a long history whose blocks are in neither cache, and only supplied ids and old writes.
