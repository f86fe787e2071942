# Speculative runs fetch a script's pages in parallel

## Problem

SQLite asks for one page at a time, and the node waited for each. With 30 ms of latency to object storage, 100 scattered rows of a 2 GB
volume took 7.0 s and 205 GETs. 1,000 rows failed after 30 s with `Unavailable`, while the node was still fetching.

The roofline is the depth: an index of three levels and a table of four, each with a layer's index block and then the page. That is at most 14 GETs in sequence, or 0.42 s.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Load a layer's whole index ahead | It removes one GET of two for each level, and none for each row. |
| Parse a missed index leaf, and fetch the rows that it names | The node does not know the range or the table. It would miss joins, and scripts of many statements. |
| Give SQLite an empty or invented leaf for a missing page | A b-tree descent rejects an empty leaf, and a deferred seek that finds no row is corruption. |
| Let the real run continue after its first miss | It saves one run. But hooks would see invented rows, and a miss during a page split leaves a broken tree in a process that serves other volumes. |
| A separate run that writes nothing and skips missing pages | Chosen. The real run is unchanged, so no result can depend on it. |

## Design

`speculation.c` patches SQLite. A lookup that misses finds no row, a column is NULL, a scan goes on to the next child, and a write only seeks its key.
Statements inside a virtual table still fail at a miss, because it would cache what it has read.

The node fetches all pages that a run has missed, and repeats the run until it misses none. It then runs the script normally.

**Waste.** `ORDER BY ... LIMIT 1` with a filter on a missing column would scan a whole index. A limit that grew fourfold with each full round would
let it fetch 10,000 pages (calculated). The reads before a run's first miss are known to be required, so the limit is 128 plus four times their number.

**Long scripts.** A worker waits for its pages until those waits have taken longer than its execution. Only then is it interrupted for speculative runs.
So a script that computes for 2 s and then misses one page is not repeated, and neither is a sequential scan.

**Timeouts.** The server's `Progress` frame only deferred the client's hedge. It is also sent by a request that merely waits in a queue, so it must not
extend a timeout. `StorageProgress` is sent when a read of that request has completed. The client counts these frames for all of its calls together.
So a stalled call's timeout is also extended while another call of that client makes progress.

## What failed

The first version ignored every violated constraint, since a NULL from a missing page can cause one. After a REPLACE, the code that follows
the `Halt` instruction looped until the CPU limit. A generated test found that. Now only NOT NULL is ignored, and a missing parent row counts as present.

## Limits

A full-text query, the siblings of a page split, the freelist and an overflow chain still take one round trip for each page that is not in the same 128 KiB.
The scripts of one request are speculated one after another.

## Results

`benchmarks/cold-reads/measure_large_volume.py`: 2 GB on an S3 mock with a 30 ms delay, and empty caches. The machine was busy. Release 0.3.0 ran once,
as a release build. The new builds had opt-level 1, and ran three times each. The builds did not alternate.

| | 0.3.0 | Speculative runs | With at most 2 MiB of neighbours for each read |
| --- | --- | --- | --- |
| 100 rows, s | 6.98 | 0.43, 0.36, 0.38 | 0.39, 0.36, 0.41 |
| The same, GETs and MB | 205, 28 | 188, 27 | 201, 16 |
| An update of 100 rows, s | 6.12 | 0.27, 0.23, 0.27 | 0.24, 0.21, 0.24 |
| 1,000 rows as the first query, s | Timeout | 1.26, 1.22, 1.45 | 1.22, 1.20, 1.33 |
| The same, GETs and MB | | 1,820, 198 | 1,890, 86 |
| 10,000 rows, s | Timeout | 7.6, 7.2, 8.6 | 8.5, 8.5, 7.5 |
| The same, GETs and MB | | 5,250, 700 | 6,910, 340 |

100 rows are at the roofline. For 10,000 rows, 6,900 GETs with 128 in flight would take 1.6 s. The rest was not profiled.
