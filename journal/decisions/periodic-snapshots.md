# A snapshot of each minute and hour

## Problem

With the defaults, a commit of 16 minutes ago had expired, and the next older snapshot could be an hour away. Users of D1 and Turso restore
to a time within 30 days. At the target's 5,000 commits/s on 20,000 volumes, nearly every volume is written in every minute of a working day.

## Where the snapshots are listed

| Option | Checkpoint bytes of a volume that is always written | Verdict |
| --- | --- | --- |
| As the hourly ones were: a pin with its hash, and a name with two times | About 60 for each of 2,160, so 130 KB. An estimate | 2.6 GB for each round of checkpoints at the target. Not built |
| None: compaction decides from the times of the commit records | 0 | Each read of an old snapshot would need I/O to know whether it has expired. Not built |
| Delta-coded bytes | About 2 for each | Each plan would decode and sort every list. Not built |
| **Two Roaring sets of LSNs, and two floors** | Under 8,000 in all, which a test asserts | Chosen |

The earlier default of 168 hourly snapshots took about 10 KB by the same estimate, so checkpoints do not grow. The planner shares the set
and counts by rank. The hash and the time of a snapshot are in the layers' records, which were kept for 45 days already.

The price is that hourly snapshots have no names, so `snapshot list` and `snapshot delete` do not reach them. The old code remains for old
logs: a replica that replays them must reach the same state as one that loads a checkpoint of the earlier release.

## Which snapshot

The first commit of a minute of Unix time keeps its predecessor. That is the head at the minute's start, so `--at 10:42:00` is exact. Counting
60 s from the previous snapshot would not be. The wall clock only selects; the shard clock still expires.

A test or user who sets `retention = "1s"` expects snapshots to go. A minute's boundary would then keep one at random, so such a retention turns minutes off.

`volume log` printed whole seconds. `--at` with that text would have selected the commit before, so the log now prints milliseconds.
Rounding `--at` up was rejected: it would include the mistake that happened within that second.

## Cost

`layers_benchmark retention JOBS COMMITS_PER_MINUTE`: real pages, a flush each minute, 8 hours on each of 35 days. Each cell has the stored
megabytes at the end, and all bytes written over the bytes flushed. The run is deterministic. 960 commits a day are the target's mean.

| Retention | 30000 2 (1.6 MB) | 300000 2 (15.8 MB) | 300000 30 (15.8 MB) |
| --- | --- | --- | --- |
| 15 minutes alone | 5.8; 1.89 | 20.0; 1.90 | 76.1; 1.75 |
| And hours of 7 days, as in 0.3.0 | 6.2; 1.92 | 20.3; 1.95 | 84.8; 1.77 |
| **Minutes of 1 day, hours of 30** | 7.1; 2.10 | 21.9; 2.09 | 91.5; 2.14 |
| Minutes of 30 days | 14.4; 2.16 | 28.8; 2.21 | 175.6; 2.04 |

The new default stores 8 to 15% more than the old one, far from the doubling that would have changed it. An old version is a delta in its
page's chain. Flushes are the same. All writes to storage grow by 7 to 21%, and the number of puts by at most 1%. The benchmark has no
leases, which keep some of the same versions anyway. A commit's log entry has about 10 more bytes.

Not measured: a volume at 600 commits/s, and the CPU time on a running cluster.
