# The main job against earlier builds

`workloads/morning.toml`, `checked`, scale 0.1, 45 s, without `integrity_check`. The servers and the devices shared one otherwise idle
machine with 32 cores. Each build used its own `lazypage-sim`, and the two builds of a pair ran alternately, three times each.

```sh
target/release/lazypage-sim run workloads/morning.toml --mode checked --scale 0.1 --duration-s 45 --skip-integrity-check
```

Server CPU is that of all three nodes and stores. At 280 commits/s it is dominated by fixed costs, so it is higher per commit than at full scale.
No run had a violation or an unresolved write, and every wake completed.

| Build | `wake_to_first_ack` p50, ms | p99, ms | Server CPU per commit, ms | KB down per wake | KB up per wake |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (`c68088e`) | 1,390, 1,391, 1,391 | 1,710, 1,715, 1,712 | 5.33, 6.23, 6.19 | 22.8 | 11.1 |
| `40149ca` | 701, 699, 700 | 1,247, 1,260, 1,275 | 4.31, 3.56, 3.94 | 10.3 | 11.5 |

The share of writes that conflict rose from 0.30% to 0.43%. A wake's later writes no longer carry a sync, so their snapshots are older.
