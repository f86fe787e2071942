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
Python's true ratio is 1.55, not the 1.44 of the medians. [bindings.md](../decisions/bindings.md) explains both.

## A large pin and a large outbox (0.2.0)

One run each, through Python on the shared development host, against a dev build of the server on loopback.

- **A pin of a 431 MB file**, three nodes: 7.2 s, with a peak of 133 MB of memory. An offline query then gave the right rows. An idle
  sync takes one round trip and receives 107 bytes (1,314 after a reopen), and one changed row fetches one page. But each idle
  sync takes **1.0 to 1.2 s of the device's CPU**, because it runs the pin's query again.
- **1 GB queued** (500 rows of 2 MB, `checked`, one node). The interpreter starts at 24 MB. The peak is 87 MB while queuing, 29 MB
  for a reopen and a read (11 ms), and 107 MB while draining (52 s), so the process **misses** the target of 100 MB. On disk
  the outbox has 955 MB and `view` a second copy of 961 MB; 2 MB remain after the drain.

## sqllogictest (0.2.0)

`crates/cli/tests/logic` generates files of 300 records from plain SQLite, and runs each in every mode, online and queued. CI runs
6 seeds. Seeds 100 to 249 (270,000 records over the six variants, 641 s) all passed. An earlier harness alternated between devices
and failed seed 15 in `script` mode, probably because rowids of different devices are not in insertion order; it now keeps one
device with a 16 KiB cache. `sqlite_stat4` is not compiled in and is not generated.
