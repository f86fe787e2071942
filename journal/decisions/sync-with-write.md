# Which writes carry a sync

## Problem
The reply to every `checked` write had a full sync: a lease, a revalidation, a run of each learned query, and deltas. A warm wake
with four writes had five syncs.

## Design
The device replays a recorded `checked` write exactly, so reads need no newer snapshot. Its exchange asks for a sync only if the write is
refused. A sync is still carried by a `strict` write, by any write once more than 16 wait for one, and by a write that the device
cannot replay exactly if a read is expected. An insert into a sequential table is such a write.

## Measurements
`lazypage-sim`, `checked`, scale 0.01, a development build on a loaded machine, one run each. Bytes down per warm wake, for the smallest and
the largest volume. Writes were not learned in any of the three.

| | `morning.toml` | `morning_screens.toml` |
| --- | --- | --- |
| A sync with every write | 13.5 and 27.4 KB | 16.5 and 36.0 KB |
| Chosen | 8.6 and 18.9 KB | 14.6 and 36.1 KB |
| No sync for an expected read either | 7.7 and 15.9 KB | 14.6 and 38.0 KB, and a median read of 320 ms instead of 1.4 ms |

The costs: 9 conflicts instead of 3 in about 1,770 writes, since snapshots are older. A device that writes continuously downloaded
98 KB instead of 136 KB but uploaded 296 KB instead of 179 KB, probably because a write that the server records carries the unsynced ones before it.
The servers' total CPU time fell by 8% and 5%, which one run does not establish.

## A write that the server records on a prelude
A wake ran about 70 statements on the servers where 40 were expected. A trace of every request showed that the 300 continuous writers caused
most of the excess. Once one of their writes lacked a page, the view could not show it, so up to 15 later writes could not run on the device
either. Each uploaded all earlier ones as its prelude, and the server ran them again.

Such a write now carries a sync, unless one is running. Per continuous writer, `checked`, one run each:

| | Recorded by the server | Scripts run for that | Syncs | KB down | KB up |
| --- | --- | --- | --- | --- | --- |
| `morning.toml`, scale 0.03, before | 59 of 74 | 580 | 7 | 86 | 229 |
| After | 27 of 73 | 169 | 12 | 86 | 161 |
| `hot.toml`, scale 0.1, 40 s, before | 41 of 56 | 356 | 6 | 70 | 162 |
| After | 18 of 55 | 82 | 11 | 76 | 110 |

Not built: each `checked` write still uploads the learned scripts for a sync that happens only after a refusal. Decoding them lazily would save
the node about 2.5% of its CPU time, by its profile.
