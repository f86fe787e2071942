# Telling a device which of its pages are still valid

## Problem
After a long sleep, the exact summary can take seconds on the bad link, and so can uploading a
large resident set. A wake must wait for neither.

## Options
- **A. The exact summary in every sync.** Its size grows with the commits missed.
- **B. A summary limited to the resident set.** Nodes keep no state per device, so the device
  uploads the set. Its size grows with the cache.
- **C. Declare the working set only, and revalidate other pages when they are touched.** At most
  384 recent pages and the pinned ones are declared. The exact summary is added only if it fits in
  2 KB. Both directions are bounded.

`sleeper.toml`, scale 0.1 (a 2 GB volume; "far" is 50,000 commits behind and "near" 100; 20 devices
per group), `script`, `--load-multiplier 3 --duration-s 35 --shards 4`, one run each on an 8-core VM.
The large cache is `--resident-percent 10`, about 52,000 pages; the small one is about 100. Times are
`wake_to_first_ack` p50 / p99 in ms, and sizes are KB per wake. Cold devices took 2650 / 2820.

| Option | Resident | Far | Near | Far: down, up |
| --- | --- | --- | --- | --- |
| A | 100 | 2378 / 2514 | 1503 / 1598 | 186.5, 15.2 |
| A | 52,000 | 2347 / 2544 | 1509 / 1590 | 188.8, 15.3 |
| B | 52,000 | 4632 / 4990 | 3969 / 4843 | 176.6, 97.4 |
| B and C (the same for a small cache) | 100 | 2323 / 2456 | 1501 / 1586 | 180.8, 15.1 |
| **C** | 52,000 | 2303 / 2547 | 1509 / 1589 | 182.5, 15.2 |

B costs 2.3 s even when little has changed, which is slower than having no cache.

I expected A to be far worse than it was. Here the summary is only about 6 KB, or 50 ms, because
this workload's changes fall in long runs of open jobs and appended pages, which gap coding makes
small. The design's estimate of 350 KB was for scattered changes at ten times this scale. C is kept
because its cost does not depend on how an application's changes are distributed.

The far device is only 0.35 s faster than a cold one: it downloads nearly as much, probably because
after that many commits few of the pages that its queries touch are ones that it has.

## What C costs
If the summary does not fit, pages outside the working set cannot be read offline until
`revalidate_cache` has fetched it. Online, a query that touches such a page revalidates that one for
a few bytes, but may download others that it already has, since they were not declared.

## Why a far device is slower than a cold one
Once a cold device's first read shared the sync's exchange, `behind_500000` was 38 to 73 ms slower
than `cold` in the median ([results-storage](../results/results-storage.md)). The first guess was the upload of
the declared pages, at 31 ms per KB. **The cause is the download for one learned query, and the
target is still missed.**

A copy of `sleeper.toml` with 150 devices in each of these two groups, at scale 0.02 (10,000 commits
behind), `script`, `--load-multiplier 3 --duration-s 32 --shards 2`, the bad link, three nodes with
fsync. It was a development build with temporary logging and switches, on a busy shared machine.
Times are the range of three runs' medians. Sizes are means from the client's counters, with the handshake,
acknowledgements and parity.

| Step | Far: ms | KB up, down | Pages | Cold: ms | KB up, down | Pages |
| --- | --- | --- | --- | --- | --- | --- |
| Handshake, sync and `list_jobs` | 1,077 to 1,079 | 4.8, 45.0 | 43.3 | 984 to 988 | 3.9, 36.9 | 26.8 |
| `read_job` | 381 to 385 | 0.4, 13.2 | 3.6 | 433 to 435 | 0.8, 18.1 | 8.4 |

Both need the same round trips. The far device loses about 92 ms in the sync, of which its 8.1 KB
more down explain 65, and regains 52 in `read_job`. Its 0.9 KB more up can explain at most 28 ms,
and some of those bytes are acknowledgements.

It declares 68 pages, of which 34 are still valid. `list_jobs` alone would then need 17.5 pages in
13.3 KB of frames. The learned `read_job` adds 8.6 pages and 10.2 KB. The learned
`read_site_history` adds **17.2 pages and 17.3 KB**: the jobs of one site are scattered over the
table. A cold device fetches those only after its first write. The far device gets the time back
later: in the first run, `wake_to_complete` was 4,334 ms against 4,596.

The first three rows below ran alternately, three times each, and the others once. Times are p50
of `wake_to_first_ack` in ms.

| Variant | Far | Cold | Far minus cold | Far: KB of frames in the sync |
| --- | --- | --- | --- | --- |
| **Unchanged** | 1,804, 1,803, 1,794 | 1,772, 1,777, 1,772 | 32, 26, 23 | 40.7 |
| The node skips the learned `read_site_history` | 1,635, 1,629, 1,634 | 1,771, 1,772, 1,780 | -136, -142, -146 | 23.5 |
| Frames of 256 KB, not 32, so that the reply is compressed as one | 1,789, 1,798, 1,784 | 1,767, 1,770, 1,758 | 22, 28, 26 | 39.6 |
| The node skips all learned queries | 1,576 | 1,770 | -193 | 13.3 |
| A delta only if it is below a quarter of the stored page | 1,803 | 1,766 | 38 | 41.6 |

The variants that skip queries upload the same request, so the upload is not the cause.

None was kept:
- **Skipping or limiting learned queries** removes the difference. But the device then moves to a
  snapshot on which a query that worked offline no longer does.
- **Returning from the sync early, and storing the move once the rest has arrived,** would use the
  downlink while it is idle. But the application has then read the new snapshot. After a cut, the
  device must either return to the old one, against P4, or lack its working set.
- **Larger frames** save both groups about 1 KB, so the difference stays, and a reply that is cut
  off would keep none of its pages.
- **Fewer deltas.** The node compares a delta with the page as it is stored, although whole pages
  are compressed together. I guessed that large deltas were therefore a loss. They are still a gain.

Not built: an application could mark the queries that it does not need offline, so that they are not
learned. That is the second row by its own choice, but this workload states no such thing. Prefetching
`read_job` for all eight jobs would save the far device a round trip, but the library would have to
guess parameters that it has never seen.
