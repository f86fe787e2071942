# Results: the client and one wake

All on one 8-core VM that also ran the three nodes and three stores, with fsync, TLS and three
replicas, in a release build.

## Wakes on the bad link
These are small-scale runs: they show the cost of the link, not of load. Device stores are in memory.
Three runs shared the VM at a time. Each cell has seeds 1, 2 and 3; times are `wake_to_first_ack`.

```sh
lazypage-sim run workloads/morning.toml --scale 0.01 --load-multiplier 3 --duration-s 31 --shards 4 \
    --skip-integrity-check --mode MODE --seed SEED --report report.json
```

| Mode, group (devices) | p50, ms | p99, ms | KB down | Target |
| --- | --- | --- | --- | --- |
| `script`, `customers_warm` (361) | 1400, 1385, 1388 | 1504, 1463, 1491 | 11.3, 11.4, 11.3 | met |
| `script`, `largest_warm` (16) | 1432, 1439, 1425 | 1979, 1549, 1532 | 20.1, 22.1, 18.6 | p50 missed by 3% |
| `script`, `customers_cold` (19) | 2068, 2059, 2086 | 2318, 2265, 2222 | 59.1, 60.2, 59.2 | met |
| `checked`, `customers_warm` | 1467, 1436, 1451 | 1666, 1531, 1555 | 19.8, 19.6, 19.9 | p50 missed by 4% |
| `checked`, `largest_warm` | 1568, 1542, 1518 | 1735, 1624, 1594 | 47.3, 48.6, 42.9 | p50 and bytes missed |
| `checked`, `customers_cold` | 2120, 2045, 2054 | 2312, 2234, 2243 | 74.6, 77.4, 74.1 | met |

The `checked` p99 is that of wakes without a refusal. With them it is 1924, 2242 and 1980 ms for
`customers_warm`. The largest volume's bytes grow with the scale, since its trees are deeper.

`queued.toml`, with `--scale 0.01 --load-multiplier 6 --duration-s 26` (400 devices), on a build from
before the transport omitted repeated tokens:

| Mode | p50, ms | p99, ms | Target for p99 |
| --- | --- | --- | --- |
| `script` | 743, 744, 744 | 789, 786, 810 | 1500, met |
| `checked` | 769, 771, 767 | 1370, 1336, 1306 | 2500, met |

## Loopback
`cargo bench -p lazypage --bench client`: a database of about 280 MB, and replicas in files. Ranges are of three
repeats. The host was slower during the second run: plain SQLite took up to 1.8 times as long.

| Measure | Before the hash lookup | Final | Target |
| --- | --- | --- | --- |
| Cold full scan, MB/s | 209 to 227 | 205 to 215 | 200, met |
| Full download, MB/s | 231 to 249 | 227 to 257 | |
| Resident, one row in SQLite's cache, against plain SQLite | 0.65 to 0.81 | 0.66 to 0.69 | 1.2, met |
| Resident, one row | 0.81 to 0.87 | 0.89 to 1.12 | 1.2, met |
| Resident, 40 scattered rows | 1.64 to 1.75 | 1.34 to 1.54 | 1.2, **missed** |
| Resident, full scan | 1.15 to 1.19 | 1.20 to 1.26 | 1.2, **narrowly missed** |
| One commit: `strict`, `checked`, `script`, ms | 5.5, 3.6, 2.2 | 9.3, 7.4, 5.1 | |
| Opening a replica with 68,000 pages, ms (one sample) | 40 | 181 | |

A single row is faster than on a plain file, which pays for file locks in each transaction. Opening
gained an fsync between the two runs; its share of the increase was not measured.
