# The main job against earlier builds

`workloads/morning.toml`, `checked`, scale 0.1, 45 s, without `integrity_check`. The servers and the devices shared one otherwise idle
machine with 32 cores. Each build used its own `lazypage-sim`, and the two builds of a pair ran alternately, three times each.

```sh
target/release/lazypage-sim run workloads/morning.toml --mode checked --scale 0.1 --duration-s 45 --skip-integrity-check
```

Server CPU is that of all three nodes and stores. At 280 commits/s it is dominated by fixed costs, so it is higher per commit than at full scale.
No finished run had a violation or an unresolved write. Every wake completed, except 0.5% to 0.6% with the baseline.
The third run of the baseline did not end within 300 s, for an unknown reason.

| Build | `wake_to_first_ack` p50, ms | p99, ms | Server CPU per commit, ms | KB down per wake | KB up per wake |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (`c68088e`) | 1,390, 1,391, 1,391 | 1,710, 1,715, 1,712 | 5.33, 6.23, 6.19 | 22.8 | 11.1 |
| `40149ca` | 701, 699, 700 | 1,247, 1,260, 1,275 | 4.31, 3.56, 3.94 | 10.3 | 11.5 |
| Baseline (`8013a01`) | 1,449, 1,452 | 3,111, 3,109 | 14.6, 16.5 | 36.9 | 28.2 |
| `e6fd953` | 699, 700, 699 | 1,233, 1,236, 1,239 | 3.72, 3.93, 3.55 | 10.3 | 14.9 |

Both new builds precede the release by a few commits. The second uploads more, because it pads a warm sync.

The share of writes that conflict is 0.43%, against 0.30% in 0.1.0. The likely cause is that a wake's writes no longer carry a sync.

## What the fixes of 0.3.0 cost

`6058e583` against `bb9feb3`, by the same method, and `hot.toml` at scale 1 for 45 s. [results-before-0.4.md](results-before-0.4.md#cost-of-030) has the table.
The host withheld 2,181 CPU seconds during the second pair of runs of `6058e583`, 855 during the third of `bb9feb3`, and at most 54 in the others. In that
second run the hot volume collapsed (K22), and the tool still printed PASSED with 12,190 unresolved writes.
