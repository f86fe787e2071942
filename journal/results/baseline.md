# Baseline

The tag `baseline` is commit `8013a01`, the first on which the wake cycle ran end to end. It already had prefetch by
query, deltas, reservations, parity packets and all three write modes, because the wire protocol was designed for them
from the start. So it understates what those techniques gain; their own entries measure each by switching it off.

One 8-core VM (AMD EPYC) ran three nodes, three stores and the simulator. Release build, defaults, scale 0.02, one run
each, no violation. Times are p50 / p99 in ms.

| Workload, mode | Result |
| --- | --- |
| `morning.toml`, strict | `wake_to_first_ack`: customers_warm 1,465 / infinite, customers_cold 2,464 / infinite, largest_warm infinite. 91.9% of wakes complete; 40.5 commits/s; 22.5 KB down per warm wake; 237 unresolved writes |
| `morning.toml`, script | customers_warm 1,440 / 1,531; largest_warm 1,555 / 1,624; cold 2,064 / 2,294. All wakes complete; 13.6 KB and 33.8 KB down |
| `hot.toml`, strict | 2.8 commits/s of 8 offered; 2.01 attempts per commit; `commit_latency` p50 124 s; 504 unresolved writes |
| `hot.toml`, script | `commit_latency` p99 608 ms |

A 1.03 GB import, then a cold job list: 31 of 250,976 pages (0.012%), 65 KB, one round trip, the same rows as plain SQLite.

The baseline has two faults that were found later ([commit-protocol.md](../decisions/commit-protocol.md)): a node can deadlock after a
stall, and a staged commit can mix chunks of two attempts.
