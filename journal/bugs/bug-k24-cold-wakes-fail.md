# K24: wakes fail with empty caches

Status: open. Two suspected causes are removed, but the failure at full size was not reproduced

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
