# Results: import, export and the bindings

Commit `ee2a754`, release builds, an otherwise idle 32-core AMD EPYC VM. Three nodes and three stores on loopback, with
TLS and fsync, all on one disk.

## Import, export and scan

`benchmarks/import-export FILE SQL`, three runs. FILE is the 1.03 GB database of `workloads/field_service.toml` (680,000
rows; 441 MB stored per copy). The export was identical to it each time.

| Step | Median | Worst | Rate, median | Client's peak memory |
| --- | --- | --- | --- | --- |
| Local copy with fsync, for comparison | 0.62 s | 2.61 s | 1,660 MB/s | |
| Import (target: 200 MB/s; **met**) | 3.06 s | 3.07 s | 336 MB/s | 224 MB |
| Export | 2.07 s | 3.76 s | 497 MB/s | 211 MB |
| Scan of the `job` table, empty replica and node caches | 2.55 s | 2.64 s | | 153 MB |
| The same, node caches warm | 2.65 s | 3.20 s | | 144 MB |

The table is larger than the replica's 256 MiB cache, so repeating the scan is no faster (2.38 s). The scan is bound by the
client's CPU.

A technician's job list from an empty replica of such a file returned plain SQLite's rows and fetched 31 of 250,976 pages
(0.012%; target: under 0.1%; **met**), 65 KB in one round trip.

## Bindings against Rust

`bindings/conformance/time-clients`, nine runs of each client in turn, on a 100 MB volume. Each cell is the median of the
runs' medians, then the worst. Commits are `strict`; Python's queries and commits go through DB-API. Target: within 1.5
times of Rust.

| Client | Cold query, ms | Resident query, µs | Commit, ms | Cold 100 MB scan, ms |
| --- | --- | --- | --- | --- |
| Rust | 1.82, 2.25 | 20.5, 21.2 | 6.6, 7.6 | 545, 589 |
| Python | 1.82, 2.07 | 29.5, 33.3 | 7.0, 8.1 | 538, 575 |
| Kotlin on the JVM | 2.43, 2.79 | 56.5, 61.2 | 6.7, 8.1 | 496, 568 |

The target is **met** for cold queries, commits and scans. It is **missed** for a resident query: by Kotlin (2.8 times), and
narrowly by Python. The machine alternated between two speeds, in which Rust took 12 and 21 µs and Python 19 and 32 µs, so
Python's true ratio is 1.55, not the 1.44 of the medians. [bindings.md](bindings.md) explains both.
