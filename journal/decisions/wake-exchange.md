# What a device sends and fetches in a wake

## Problem and roofline
On the bad link a round trip is 300 ms, 1 KB up is 32 ms and 1 KB down is 8 ms. A warm wake of
`morning.toml` needs a handshake, a sync and a commit: 900 ms. `read_job` opens a random one of 8
jobs, and the device has opened one before, so most wakes add a miss: 1,200 ms. A typical trace, in
`script` mode, before the transport stopped repeating the token (300 bytes of each request):

| Exchange | Request | Reply | Time |
| --- | --- | --- | --- |
| handshake and sync: 35 held pages, 2 queries | 772 B | 10 deltas in 1,350 B | 740 ms |
| `list_jobs` | none | | 0 |
| `read_job`, by query | 670 B | 1 page in 1,729 B | 383 ms |
| first write, with a sync | 1,069 B | outcome; then 4 pages in 2,166 B | 363 ms |
| each later write | 750 B | outcome | 345 ms |

The median is now 1.39 s, 16% above four round trips. The rest is the handshake's padded datagrams
and parity on the uplink.

## Each technique by itself
Each row turns off one technique, with a temporary patch. `morning.toml`, scale 0.01, `script`,
`--load-multiplier 3 --duration-s 31 --shards 4`, seeds 1 to 3, three runs at a time on an 8-core VM.
Times are `wake_to_first_ack` in ms, and sizes are KB down per wake on the link. Each is the median
of the three runs, with the worst p99 in parentheses. `customers_warm` has 361 devices, and
`largest_warm` 16, so its p99 is its maximum.

| Without | `customers_warm` p50, p99, KB | `largest_warm` p50, KB | `customers_cold` p50 |
| --- | --- | --- | --- |
| (nothing) | 1400, 1506 (1548), 11.4 | 1447, 19.9 | 2059 |
| declaring held pages in a sync | 1725, 2068 (2078), 114.7 | 1966, 176.0 | 2080 |
| learned queries | 1716, 1826 (2093), 9.8 | 1768, 17.1 | 2068 |
| learned queries, but refreshing recent *pages* | 1387, 1778 (1805), 10.1 | 1757, 19.8 | 2039 |
| fetching by query on a miss | 1391, 1515 (1770), 10.4 | 1779, 24.3 | 6046; p99 infinite |
| deltas to the device | 1459, 1627 (1633), 29.4 | 1611, 52.8 | 2053 |
| skipping the sync of a write when nothing was read since the last | 1401, 1498 (1534), 19.6 | 1445, 35.2 | 2067 |
| acknowledging before the pages | 1404, 1495 (1499), 11.3 | 1446, 19.7 | 2071 |

- **Queries against pages.** A page list is cheaper by 13 ms when nothing has split. But a new job
  is on a page that the device has never seen, which costs a round trip: at p99 on small volumes, and
  at the median on the busy one. Queries were kept; pages are used for raw reads only.
- **The early acknowledgement gains nothing here**, which I had not expected: the deltas are in the
  same few datagrams. It stays because the pages of pinned queries have no size limit.
- **One exchange for outbox and sync** (`queued.toml`, scale 0.01, `script`): the first
  acknowledgement is the same (744 against 741 ms), and the wake completes in 757 ms against 1090.
- **Deltas from the device** (`hot.toml`, 2 devices, `strict`, 40 s, one run): 325 KB up against 950,
  and the first acknowledgement at 1103 ms against 1267 on the bad link.

## `checked` mode: recording in the committing exchange
A `checked` write first runs on the device, and a miss there was a fifth round trip. Now the device
sends it unrecorded with its snapshot's LSN, and up to 8 earlier writes. The node records it on that
snapshot, then checks it on the head. The application has seen nothing of a local run, so the
guarantee is the same. Same set-up, `checked`, p99 of the wakes without a refusal, three seeds:

| | `customers_warm` | `largest_warm` | `customers_cold` p50 |
| --- | --- | --- | --- |
| fetch, then record on the device | 1923, 1922, 1854 | 1922, 1918, 1953 | 2466, 2474, 2393 |
| record in the exchange | 1666, 1531, 1555 | 1735, 1624, 1594 | 2120, 2045, 2054 |

The first version covered only a write with no predecessor. On `hot_own_jobs.toml` the others still
blocked on a fetch, and the device fell behind its own arrivals; hence the earlier writes.

`checked` downloads 43 to 49 KB per wake on the largest volume, above the 25 KB target. Each of its
four writes carries a sync, and each sync brings the new tail pages of a volume with many writers.
Skipping those syncs would make the snapshot older and cause more conflicts; it was not tried.

## Tried and not kept: prefetching the other pages of a paginated query
The remaining miss is `LIMIT 1 OFFSET :k` with a new `k`. A trial fetched offsets 0 to 7 after such a
miss during the set-up, and refreshed all eight in each sync. It was triggered only on the largest
volume, where p50 fell from 1432 to 1137 ms and the download rose from 20.1 to 23.9 KB.

It is not in the product. The gain came from fetching for free on the set-up's perfect link; in a
wake those pages would cost about as much as the round trip that they save. The rule is also shaped
by one query of one workload. A real device learns four variants of each query over its wakes, and
an application that knows what it will open can pin it.

## Later changes
The figures above predate [wake-round-trips](wake-round-trips.md) and
[reply-compression](reply-compression.md).

## Scans
The first miss of a scan is sent by query, with a limit of 1 MiB; read-ahead by index takes over,
with windows of up to 8 MiB and the next one in flight. At first, two small windows counted as
scattered misses and sent the query again with a larger limit, and nearly empty pages hardly counted
towards that limit. A 100 MB scan took 1014 to 1047 ms, against 420 to 483 by index alone. Now a
miss after a dense range starts with a large window, and a page counts as at least a quarter of its size.
