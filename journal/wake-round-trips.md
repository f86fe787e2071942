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

## Options that were calculated and not built
- **A request in the handshake's first flight** would save 330 ms of every wake. A cold device has no session, so the request could
  only be encrypted to a long-lived server key. Whoever records it and later obtains that key has the bearer token and the SQL. Warm
  devices could use tickets, with the same loss of forward secrecy for a ticket's lifetime, but they do not set the p99.
- **Rows first, pages later.** The node has run the query anyway, so it could send the result ahead of the pages. That takes the
  transfer off a cold wake's path, about 200 ms. But a query that has returned would no longer be repeatable offline, the page checks
  of the history checker would not cover it, and a stale device, which must first make its working set readable, would be slower
  than one without a cache.
- **Predicting `read_job` for a cold device** would save a round trip. The device has learned nothing, so the node would have to keep
  other devices' queries and guess a parameter. To move the 85th percentile it must guess right in 85% of wakes, which means all 8 jobs.
