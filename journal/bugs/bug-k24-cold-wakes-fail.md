# K24: wakes fail with empty caches

Status: open. Cold reads are now parallel, but the morning has not been repeated at full size

Found by the developers' load runs ([cold-start.md](../decisions/cold-start.md)).

**Changes.** After 48 misses of the kernel's page cache, a node read not even cached bytes from its store's files, which
that journal names as the first suspect. A miss no longer counts, since it starts no I/O (K25). A script that misses a page
now also keeps those that it has read, so that a small cache cannot make it miss them again. It costs up to 256 KiB of
request memory for each miss.

**Runs.** The first load of [K22](bug-k22-overload-collapse.md) with `--cold-caches` completed 99.2% of its wakes, and 96.5%
with a storage delay of 30 ms. No connection was refused, the queueing delay stayed under 30 ms, and gets nearly ended
within 4 s. The load tool lagged by up to 1.8 s on the busy machine, so these runs show neither the bug nor its absence.
The kernel's page cache stayed warm. The stall of 12 s was not seen.

**Test.** `absent_range_is_not_read_and_does_not_stop_the_reads_of_cached_ones`. No test shows the failed wakes.

**Release 0.4.0.** A script's missing pages are [fetched in parallel](../decisions/speculative-runs.md), and a restart keeps the
[disk cache](../decisions/persistent-cache.md). One run of `morning.toml` at scale 0.1, with `--cold-caches --object-storage-delay-ms 30`, completed all
4,001 wakes. The p99 to the first acknowledgement was 1.78 s. Release 0.3.0 also completed that scale, so this run does not show a fix.

Two further runs with those options, in `checked` mode, on one busy machine whose page cache stayed warm:

| Workload | Wakes complete | p99 to the first acknowledgement; to completion, s |
| --- | --- | --- |
| `morning.toml` at scale 0.1 | 4,001 of 4,001 | 1.51; 2.57 |
| `national.toml` at scale 0.03, for 120 s | 100% | 1.54; 3.28 |

Neither shows a fault to fix. The morning at scale 1, and `national.toml` at 0.1, have not run with empty caches.

**On separate machines,** `national.toml` ran after a restart with empty caches, the kernel's too, and without an added storage delay ([results](../results/national-0.4.md)).
At scale 0.25 on 24 cores, 99.95% of the first 45 s of wakes completed, with a p99 of 1.69 s. At scale 1 on 48 cores, 82% completed. Those servers are overloaded with warm caches too.
On one machine with a delay of 30 ms, the first 90 s at scale 0.1 completed every wake, with a p99 of 1.67 s. `morning.toml` at scale 1 has not run so.
