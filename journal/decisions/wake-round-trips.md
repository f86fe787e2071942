# The round trips of a wake

## Problem
Over all devices of `morning.toml`, p99 of `wake_to_first_ack` was 2.25 s, against 1.57 s for the warm ones. The slowest 1% are 400
devices: the 85 cold ones of the 20 GB volume, some of the 300 writers, whose first write arrives at a random time, and the slowest
of the 1,900 other cold devices. So the main number is about the 85th percentile of a cold wake on a small volume.

## Roofline
On the bad link a round trip is 300 ms, 1 KB up is 32 ms and 1 KB down is 8 ms. A packet trace of the link emulator gave these steps.
Each waits for the one before it, because the application issues it only then.

| Step | Warm: up, down | Cold: up, down | Least time |
| --- | --- | --- | --- |
| Handshake | 1,228 B, 1,228 B | the same | 348 ms: QUIC pads both datagrams |
| Sync | 1,228 B, 0.5 KB | 1,228 B, 0.1 KB | 339 ms with the padding |
| `list_jobs` | resident | 0.4 KB, 31 KB in 19 pages | 300 ms and the transfer |
| `read_job` | 0.5 KB, 1.8 KB | 0.5 KB, about 10 KB | 300 ms and the transfer |
| First write | 0.9 KB, 0.1 KB | the same | 300 ms, the upload and one fsync |

Four round trips and the padding are 1.29 s. A cold wake had five, and 330 ms of pages.

## Each change by itself
`morning.toml` with more cold devices (80 on small volumes, 10 on the largest; 120 and 20 warm), scale 0.02, `script`,
`--load-multiplier 4 --duration-s 19 --nodes 1`. A development build with temporary switches, data in memory, one run per row on six
cores of a shared machine. This isolates the link; [results-wake](../results/results-wake.md) has the defaults at full scale. Each row turns one
change off. Times are p50 of `wake_to_first_ack` in ms, sizes are KB per wake, and datagrams are down + up.

| Without | Cold: ms, KB down | Cold, largest | Warm: ms | Warm: KB down, up | Warm: datagrams |
| --- | --- | --- | --- | --- | --- |
| (nothing) | 1,604, 40.7 | 1,710, 54.0 | 1,372 | 8.8, 9.1 | 18.8 + 15.7 |
| the first read in the sync's exchange | 1,933, 40.8 | 2,026, 54.7 | 1,370 | 8.8, 9.0 | 18.9 + 15.6 |
| [compressing pages together](reply-compression.md), and so the filter | 1,762, 61.9 | 1,946, 93.2 | 1,372 | 8.9, 9.0 | 18.9 + 15.7 |
| the delta filter only | 1,684, 52.4 | 1,896, 81.5 | 1,374 | 8.9, 9.0 | 19.0 + 15.7 |
| the request dictionary | 1,619, 40.7 | 1,725, 54.2 | 1,401 | 8.8, 11.4 | 18.8 + 15.6 |
| [delayed acknowledgements](datagrams-per-wake.md) | 1,604, 40.9 | 1,707, 54.3 | 1,373 | 8.8, 9.2 | 19.0 + 17.8 |
| omitting the PING after a short flight | 1,604, 41.2 | 1,706, 54.4 | 1,369 | 9.3, 9.4 | 28.4 + 21.7 |
| holding a short write for 8 ms | 1,600, 41.0 | 1,708, 54.3 | 1,367 | 9.8, 9.1 | 22.3 + 16.3 |
| a keep-alive after 7 s, not 3 s | 1,606, 40.7 | 1,713, 54.1 | 1,371 | 8.9, 9.1 | 19.9 + 16.8 |
| **all of these** | 2,081, 63.4 | 2,288, 95.1 | 1,391 | 10.7, 12.1 | 34.6 + 27.2 |

**The first read in the sync's exchange is a change in the simulated application, not in the library.** `sync_and_prefetch` existed,
and `lazypage sql` used it. The workload format says that a system may combine these exchanges. `--separate-sync` measures the old
form, in which the product's own changes take a cold wake from 2,081 to 1,933 ms. A cold sync alone only learns an LSN, and the
handshake has to finish before it anyway, so an application loses nothing by naming its first screen.

## Together
The unchanged `morning.toml --scale 0.02 --load-multiplier 2 --duration-s 40 --shards 2`, `script`, three nodes with fsync, release
builds alternately, three runs each on six cores of a shared machine. The later build also has that day's other changes.

| Build | All devices, p99 | `customers_cold` p50 | `customers_warm` p50 | `largest_warm` p50 |
| --- | --- | --- | --- | --- |
| `973d585` | 2,108 to 2,112 | 2,022 to 2,030 | 1,376 to 1,383 | 1,428 to 1,436 |
| `981b080` | 1,598 to 1,610 | 1,550 to 1,557 | 1,346 to 1,354 | 1,393 to 1,397 |

A cold wake's limit with four round trips and today's bytes is about 1,520 ms, and a warm one's about 1,320.

## The price: a stale device is no longer faster than a cold one
`sleeper.toml` with 40 devices per group, scale 0.02 (10,000 commits behind, as many per technician as at scale 1), otherwise as above.
Times are p50 / p90 / maximum.

| | `behind_500000` | `cold` |
| --- | --- | --- |
| Before (three nodes, disk; no p90) | 2,064 / 2,385 | 2,367 / 2,614 |
| After | 1,796 / 1,870 / 2,139 | 1,792 / 1,817 / 1,862 |
| After, 1% resident | 1,793 / 1,850 / 1,937 | 1,779 / 1,814 / 1,862 |

Both now need four round trips. The stale device saves the pages that it holds, but it must refresh every learned query before it
moves. Its learned `read_site_history` now leads to another site, about 20 new pages that a cold device does not fetch before its
first write. It could move as soon as the waiting query and the pins are readable, and receive the rest during the next round trip.
But a wake cut off in between would then lose queries that worked offline before it. The promise was kept, and the target is missed.

## Options that were calculated and not built
The first was built later: see [first-flight](first-flight.md).

- **A request in the handshake's first flight** would save 330 ms of every wake. A cold device has no session, so the request could
  only be encrypted to a long-lived server key. Whoever records it and later obtains that key has the bearer token and the SQL. Warm
  devices could use tickets, with the same loss of forward secrecy for a ticket's lifetime, but they do not set the p99.
- **Rows first, pages later.** The node has run the query anyway, so it could send the result ahead of the pages. That takes the
  transfer off a cold wake's path, about 200 ms. But a query that has returned would no longer be repeatable offline, the page checks
  of the history checker would not cover it, and a stale device, which must first make its working set readable, would be slower
  than one without a cache.
- **Predicting `read_job` for a cold device** would save a round trip. The device has learned nothing, so the node would have to keep
  other devices' queries and guess a parameter. To move the 85th percentile it must guess right in 85% of wakes, which means all 8 jobs.
