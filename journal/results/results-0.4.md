# Figures of release 0.4.0

These figures were in the manual until release 0.5.0. [Performance](../../docs/reference/performance.md) has the current ones, and defines the terms.
All runs use the defaults: fsync, TLS and three replicas. Writes use `checked` mode, unless a section names another.

## Scaling

`national_customers.toml` omits the largest database. With `--ramp --load-multiplier 2`, its load rises for 100 s. The table has the last 10 s
in which every device group met the limits of the target. The servers have four cores. Each row is one run.

| Servers | `--scale` | Commits/s | Share of linear growth | Server CPU per commit, ms |
| --- | --- | --- | --- | --- |
| 3 | 0.1 | 1,448 | | 3.6 |
| 6 | 0.2 | 2,571 | 89% | 3.4 |
| 12 | 0.4 | 4,469 | 77% | 4.2 |

The target of 85% is missed on twelve servers. One step of the load is 11% to 15%, so the shares are that uncertain. The busiest server's CPU sets the limit:
it used 3.2 cores when the p99 passed 2 s, while the mean was 2.2. A server here leads 670 databases, against 3,300 at scale 1.

## Server CPU per commit

In `morning.toml`, 40,000 devices wake within 60 s on the bad link. They commit 2,900 times a second to 6,000 databases of up to 20 GB.
`benchmarks/measure.py` runs the servers and the devices on one machine, and pins each of three nodes to four cores. It prints the p99 of a wake,
and the CPU time of the nodes, their workers and the stores per commit. At scale 1 it needs 32 cores and takes 6 to 10 minutes.

```sh
cargo build --release
benchmarks/measure.py workloads/morning.toml --scale 1 --scratch-dir /dev/shm/s --cache-dir /dev/shm/c
```

The two builds ran alternately on one 32-core AMD EPYC VM. No run had a violation or an unresolved write.

| Build | CPU per commit, ms | p99 from wake to commit, s | Wakes complete |
| --- | --- | --- | --- |
| 0.4.0 (`b893e608`), three runs | 1.63; 1.57; 1.53 | 1.38; 1.38; 1.43 | All |
| 0.3.0, three runs | 3.39; 3.28; 4.25 | 1.82; 2.34; unbounded | All; all; 81.8% |
| 0.4.0 with `--load-multiplier 2`, one run | 1.93 | 2.90 | 99.84% |

Setup included, the VM's processors waited for the host for 127, 2 and 1,021 s in the runs of 0.3.0. They waited for 2 s in each of the first two runs
of 0.4.0, and for 358 s in its other two together.
At scale 0.1, one run of `national.toml` for 60 s took 4.08 ms per commit, with a p99 of 1.35 s.
[Where the time goes](../decisions/worker-cpu.md), and [further runs](results-server-cpu-0.4.md).

## Server memory

The peak proportional set size (PSS) of the largest of three nodes, with its SQL workers. It was sampled every 3 s in the runs above, setup included.
The budget of those nodes, which share a host, is 4,608 MiB.

| Workload | Peak, MiB |
| --- | --- |
| `morning.toml`, scale 1 | 3,509; 3,575; 3,563 |
| The same at twice the load | 3,586 |
| `national.toml`, scale 0.1 | 2,680 |

## A busy database and overload

`benchmarks/overload.py largest` runs only the largest database of `national.toml`: 5,000 devices offer 600 commits a second.
In one run of commit `8f9a9350` with 8 cores for each node, it committed 597 a second, completed every wake and left no write unresolved.
Its leader needed about 4.2 cores. With 2 cores it falls far behind ([results](../decisions/prelude-cache.md)).

`benchmarks/overload.py volume` confines one node and its store to one core, without replication. Each figure is one run of commit `b893e608` on a shared machine.

| Writers of one volume | Commits/s at 600 offered | At 1,600 offered | Longest wait of a device at 1,600 |
| --- | --- | --- | --- |
| 900 | 588 | 328, while the load generator lagged by 0.25 s | 27 s |
| 3,000 | 540 | 391 | 31 s |

| Scenario on that core | Result |
| --- | --- |
| `collapse.py`: a node that is 65% busy pauses for 8 s | From 20 to 40 s later, it commits at least 98% of the offered rate, in each of three runs |
| `overload.py wakes`: 242, and then 530 wakes/s are offered | 177 and 174 complete per second. The p99 is normal 4 s after the overload |
| `overload.py neighbors`, on an [earlier build](../decisions/volume-admission.md#results): the p99 of 20 other volumes beside 900 writers in overload | It rises from 353 to 395 ms on the bad link, and from 100 to 141 ms on LTE |

## Empty caches

Object storage is an S3 mock with a delay of 30 ms. `benchmarks/cold-reads/measure_large_volume.py` queries scattered rows of a 2 GB volume
from a new device. The table has the range of three runs of commit `7d62dab8`, on a busy machine.

| Operation | Time, s | Gets | Fetched, MB |
| --- | --- | --- | --- |
| Read 100 rows | 0.33 to 0.35 | 201 | 16 |
| Update 100 rows | 0.20 to 0.22 | 182 to 197 | 12 |
| Read 1,000 rows | 1.08 to 1.26 | 1,890 | 86 |
| Read 10,000 rows | 6.3 to 8.4 | 6,900 | 338 to 354 |
| Read 1,000 rows again after a restart, from the disk cache | 0.33 to 0.35 | 0 | 0 |

A write with a duplicate check fetches 9 to 20 KB after a million commits on its volume, and 9 to 32 KB after two million (`measure_outcome_lookup.py`, one run of `b893e608`).
The first write after a restart also reads its pages, and fetches up to 550 KB in all.

One run of that commit gave three 4-core nodes the first 90 s of `national.toml` at scale 0.1, which is 489 commits a second. All wakes completed, and the p99 from wake to commit
was 1.67 s.

```sh
benchmarks/measure.py workloads/national.toml --scale 0.1 --duration-s 90 --drain-s 20 --cold-caches --object-storage-delay-ms 30
```

## Age, size and cost

`benchmarks/ageing.py` runs 10,000 returning devices on 801 databases of 100 tables for an hour, at 194 commits a second, and migrates every database.
Three nodes share four cores. Their memory caches have 300 MB together, and so have their disk caches, for 2.35 GB of data at the start.
Object storage has a delay of 30 ms. This is one run of commit `8f9a9350`, with no violation or unresolved write. [Results](../decisions/ageing.md).

| Minutes | 10 to 20 | 20 to 30 | 50 to 60 |
| --- | --- | --- | --- |
| p99 from wake to commit, s | 2.54, while other programs saturated the disk | 1.68 | 1.89 |
| Servers' CPU time per commit, ms | 11.7 | 12.9 | 14.4 |
| Gets per commit | 4.9 | 5.7 | 8.7 |
| Memory of all servers, GB | 7.6 | 9.8 | 13.4 |

The target is a rise of at most 10%, and **all three miss it** ([K481](../../README.md#known-issues)). The CPU time rises with the cache misses, and the memory with the threads that serve them.
The release's commit `b893e608` ran the first 15 minutes. Its servers then had 6.8 GB, against 7.6 GB, and were still growing.

The next table is **calculated** from that run's counts, at assumed prices. It is a month of 250,000 devices with 2 TB, 600 million commits and 150 million wakes.

| Item | Quantity | Price | Dollars |
| --- | --- | --- | --- |
| Servers | 48 cores | $35 each | 1,680 |
| Storage, in two regions | 2 TB and at most 1.4 TB of history | $0.023 per GB | 160 |
| Puts and listings | 17 million | $5 per million | 90 |
| Traffic between zones | 4.7 TB | $0.02 per GB | 90 |
| Traffic to the backup's region | 10.9 TB | $0.02 per GB | 220 |
| Traffic to devices | 7.5 TB | $0.09 per GB | 670 |
| Gets, with caches as small as in that run | 5,200 million | $0.40 per million | 2,080 |
| Total | | | 4,990 |

That is $0.020 for each device, which is the target's limit. It is $0.012 without the gets, which a larger disk cache reduces.
But [48 cores miss the peak's latency target](national-0.4.md). With 72 cores, the two figures are $0.023 and $0.015.

## Backup and restore

`benchmarks/cold-reads/measure_backup.py --load-multiplier 0.4 --duration-s 120` has 20,000 volumes with 2.4 GB and 25,000 devices. The clusters' S3
is a mock with a 30 ms delay, and the backup's has 80 ms. This is one run with three restores, at opt-level 1, on a 32-core machine with a load average of 100 to 375.
It reached 969 of the 2,000 offered commits a second. The lag at 5,000 was not measured.

| Figure | Result |
| --- | --- |
| Lag, with the default interval of 20 s | Median 13.8 s, maximum 24.7 s |
| Bytes copied for each commit | 2,150 of objects and 351 of states. The cluster itself stored 2,288 |
| `backup run` | 0.08 cores and 1.8 puts a second. |
| Restore, until every volume serves | 13.6 s, 17.4 s and 12.9 s |
| A new device's first query after that | Median 0.10 to 0.22 s, maximum 0.60 s |
| Until every page is copied | 23 s, 29 s and 24 s |

## S3 requests

800 shards on six machines, with 2,000 small volumes and 200 wakes a second, make 36 puts, 4 listings and 29 gets a second. At $5 for a million
puts or listings and $0.40 for a million gets, that is $543 a month. Two runs of
`benchmarks/cold-reads/measure_s3_cost.py` on a mock gave that price. Their 2 minutes omit most sweeps and merges, which would add $50 to $200 (calculated).

## Peers

`benchmarks/peers/run` compares commit `b893e608` with Graft 0.2.1, Turso Sync (pyturso 0.8.4) and the Litestream VFS 0.5.17. One device on the bad link
wakes, reads its jobs from a 105 MB database, and commits an update. The table has the median of five wakes, and the worst in parentheses.
The last column is one run of 30 s with 300 writers on one database, each on its own bad link.

The systems ran at different times on a shared 32-core machine. Turso used its local development server. The journal has
[the results](results-peers.md), and [how the guarantees differ](../decisions/peers.md).

| System | Cold, s | 100 commits behind, s | 10,000 behind, s | 300 writers, commits/s |
| --- | --- | --- | --- | --- |
| The link's limit | 0.6 | 0.6 | 0.6 | 1,000 |
| lazypage, `checked` | 1.13 (1.17) | 0.76 (0.79) | 0.77 (0.77) | not run |
| lazypage, `script` | 1.12 (1.13) | 1.10 (1.11) | 1.11 (1.12) | 904 |
| lazypage, `strict` | 1.13 (1.15) | 1.09 (1.10) | 1.11 (1.12) | not run |
| Graft | 16.3 (19.7) | 12.7 (15.8) | over 90 | 1.1 |
| Turso Sync, best settings for each case | 25.5 (29.6) | 9.7 (10.2) | over 90 | 14.6, with lost updates |
| Litestream VFS | 20.4 (22.3) | 23.3 (25.5) | 20.9 (22.1) | 1.9, with lost updates |

![Wake time and commit rate of lazypage and its peers](../../docs/plots/peers.svg)

`benchmarks/plots/run` draws the plots from [`benchmarks/results`](../../benchmarks/results).

## Devices

`benchmarks/device_speed.py --row-counts 500000 --queued-counts 2000` uses a loopback cluster and a replica with 100 MB of resident pages. These are the
medians of one run of commit `b893e608`, without link-time optimization, on a busy 32-core machine. [Results](../decisions/device-opening.md).

| Milliseconds | Python's `Replica` | DB-API | SQLAlchemy | Extension |
| --- | --- | --- | --- | --- |
| Opening and the first read, with an empty outbox | 7.4 | 9.0 | 9.2 | 10.4 |
| Behind six queued inserts of 10,000 rows | 10.7 | 11.3 | 15.8 | 14.6 |
| Behind 2,000 queued writes | 16.8 | 17.1 | 21.1 | 35.6 |
| CPU time of a queued one-row write | 0.34 | 0.33 | 0.49 | 1.17 |
| CPU time of a committed one, in `strict` mode | 1.45 | 1.59 | 3.39 | 2.51 |
| Plain SQLite's, in WAL mode with `synchronous = FULL` | 0.09 | 0.09 | 0.22 | 0.10 |

An opening takes longer with each resident page and each queued write. Plain SQLite's time varied between 0.08 and 0.26 ms with the machine's load.
The loaded extension adds up to 3% to the CPU time of an unrelated in-memory database.

## Live queries

[`benchmarks/watchers.rs`](../../benchmarks/watchers.rs) runs 5,000 watching devices and 400 `checked` commits/s on one volume, on one 32-core machine over loopback.
Each device watches ten rows of its own. The table has the range of three runs of 6 s. Without watchers, the leader takes 0.51 to 0.67 cores.

| Commits that change a watched row | Leader's CPU time, relative to no watchers | Devices' requests per second | From the start of a write to its watcher, p99 |
| --- | --- | --- | --- |
| None | 1.24 to 1.38 | 0 | |
| 10% | 1.24 to 1.48 | 77 to 87 | 32 to 35 ms |
| All | 1.78 to 2.16 | 887 to 926 | 41 to 46 ms |

Each device that a commit affects makes one sync, so rows that many devices watch cost more.

## Photos

In `benchmarks/workloads/photos.toml`, 30 devices upload incompressible photos in wakes of 7 s, on a 300 kbit/s uplink with 2% burst loss.
The bytes include headers, handshakes and lost packets. The table has the worst of three seeds, at commit `69fade40`.

```sh
lazypage-sim run benchmarks/workloads/photos.toml --mode checked --seed 1 --report photos.json
```

| Photo | 20 KB | 400 KB | 5 MB |
| --- | --- | --- | --- |
| Bytes sent for each byte of it | 1.18 | 1.16 | 1.17 |

## Many volumes in one process

[`benchmarks/many_volumes.py`](../../benchmarks/many_volumes.py) holds DB-API connections to 2,000 small volumes under a limit of 1,024 descriptors. In one run on a loaded machine,
it used 475 descriptors and 156 MiB.

| A read with `auto_sync` | CPU time of the client |
| --- | --- |
| Of a closed replica | 2.3 ms |
| Of an open replica | 0.9 ms |
| Within `max_staleness` | 27 µs |

## SQL without a replica

Median milliseconds of a request on a loopback cluster, from one run of `benchmarks/remote_sql.py`. The table has a million rows of 200 bytes. The times include
Python's own handling of the result.

| Request | HTTPS | Python library | Plain SQLite |
| --- | --- | --- | --- |
| Read one row | 1.7 | 1.1 | 0.01 |
| Update one row | 2.2 | 1.8 | 1.0 |
| Read 50,000 rows | 387 | 280 | 71 |
| GROUP BY over the table | 1,416 | 1,356 | 527 |

## Reads in Node.js

Resident reads in Node.js 20, in µs of the process's CPU time, from `bindings/node/tests/timings.js`. A row has 300 bytes. better-sqlite3 12 runs a
prepared statement that returns arrays, on a file with the default journal. Each line is the worst of three runs by its ratio, on a busy 32-core machine.
[Results](../decisions/nodejs-client.md).

| Read | `query` | With `readToken: false` | better-sqlite3 |
| --- | --- | --- | --- |
| 1 row | 22 | 16 | 6.9 |
| 8 rows | 40 | 22 | 16 |
| 100 rows | 124 | 73 | 91 |
| 5,000 rows, on a thread | 14,100 | 15,500 | 5,800 |
| An aggregate of 20,000 rows, on a thread | 12,400 | 11,900 | 6,100 |

## History

Stored megabytes of one volume of real SQLite pages, after 35 days with 8 hours of commits each. A commit updates a job and inserts an event.
The figures are deterministic, from `layers_benchmark retention`. [Results](../decisions/periodic-snapshots.md).

| Imported | Commits a day | No periodic snapshots | Default retention | Every minute of 30 days |
| --- | --- | --- | --- | --- |
| 1.6 | 960 | 5.8 | 7.1 | 14.4 |
| 15.8 | 960 | 20.0 | 21.9 | 28.8 |
| 15.8 | 14,400 | 76.1 | 91.5 | 175.6 |

## Change feed and forks

These figures are from a busy 32-core machine with a local cluster, commit `fdf16384`. The first two rows are the worst of three windows of
`benchmarks/feed.py`, with 3,000 commits/s on 6,000 volumes. The others are single runs of `bfb595ef`. [Results](../decisions/change-feed.md).

| Operation | Figure |
| --- | --- |
| Lag of one consumer of all volumes, p50; p99 | 0.6 s; 1.3 s |
| Server CPU time that this consumer adds | 12% |
| `feed read` of one commit that updates 50,000 rows | 1.2 s |
| `feed read` of a commit to a WITHOUT ROWID table of 500,000 rows, beside a full-text index of 200,000 | 19 ms |
| `volume fork` of 1.2 GB, with the start of the command | 29 ms; 51 ms with `--at` |
| `volume fork` of 5.2 GB on six idle servers, three runs of commit `8f9a9350` | 54 to 63 ms |
