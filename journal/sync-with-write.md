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
