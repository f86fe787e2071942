# `morning.toml` at scale 1, before and after the fixes of rank 1

`benchmarks/measure.py workloads/morning.toml --scale 1 --scratch-dir /dev/shm/s --cache-dir /dev/shm/c` ran alternately on both commits, without a warm-up,
on one 32-core AMD EPYC VM. Each run completed all wakes, without a violation or an unresolved write.

| Run | Commit | CPU per commit, ms | p99 of a wake, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- |
| 1 | 637217c7 (0.4.0) | 1.702 | 1,370 | 4 |
| 2 | 594d2f1c | 1.653 | 1,367 | 15 |
| 3 | 637217c7 | 1.618 | 1,379 | 12 |
| 4 | 594d2f1c | 1.848 | 1,393 | 100 |
| 5 | 637217c7 | 1.907 | 1,459 | 1,054 |
| 6 | 594d2f1c | 1.955 | 1,482 | 733 |

The median CPU time is 8.6% higher, and lies within the range of 0.4.0. The runs that waited for the host are the slowest, so neither a cost nor its absence is shown.
The later fixes, from K720 on, are not in 594d2f1c.
