# Results: the runner, the extension and the browser

Release builds unless stated. "Idle machine" is a 32-core AMD EPYC that ran nothing else. "Loaded
machine" is the 32-core development machine at a load average of 85 to 120.

## The runner
`cargo run --release -p lazypage-script --example measure_runner`, idle machine, one core. The
`job_update` mix, 30,000 transactions on a 150 MB database in memory, with no compression, network or
fsync. Nine alternating runs.

| Transactions/s | Median | Range |
| --- | --- | --- |
| Plain SQLite in memory | 54,646 | 33,358 to 57,298 |
| `script` mode, sandboxed | 43,840 | 40,955 to 45,468 |
| The same, dropping the page cache after each commit | 38,049 | 33,910 to 40,482 |
| `checked` mode, sandboxed | 29,049 | 26,470 to 34,335 |
| Recording a `checked` write | 21,935 | 14,126 to 25,039 |

The target of 20,000 is met in both modes. The last two rows predate the exact tracking of inserted rowids.

## The extension
`bindings/sqlite/tests/time-extension`, idle machine, three local nodes, 100 MB volume, `strict` commits.
The extension ran in Debian's Python with SQLite 3.40.1. Each figure is the median of one run.

| | Cold query, ms | Warm query, µs | Commit, ms | Cold scan, ms | Warm scan, ms |
| --- | --- | --- | --- | --- | --- |
| Rust | 1.72, 1.84, 1.79 | 12.0, 11.9, 12.5 | 6.47, 6.89, 7.22 | 409, 542, 432 | 127, 132, 129 |
| Extension | 1.67, 1.61, 1.64 | 9.7, 9.6, 9.6 | 5.74, 6.04, 5.17 | 421, 522, 453 | 155, 158, 170 |

The target of 1.5 times Rust is met; the worst ratio is 1.32. Resident pages against a plain file, in the
same runs and the same SQLite:

| Query | Extension | Plain file | Ratio |
| --- | --- | --- | --- |
| Repeated, µs | 9.7, 9.7, 9.7 | 17.2, 17.1, 17.3 | 0.56 to 0.57 |
| Scattered, missing SQLite's cache, µs | 35.4, 34.4, 34.6 | 32.8, 32.8, 31.8 | 1.05 to 1.09 |
| Scan of 100 MB, ms | 146, 127, 128 | 120, 124, 110 | 1.02 to 1.22 |

The target of 1.2 is met for queries, and for the scan in two runs of three. An earlier set of three runs
gave 1.10 to 1.20 for scattered queries and 1.14 to 1.32 for the scan. The repeated query wins because it
takes no file locks.

## The browser
The same script with the module built, loaded machine, headless Chromium.

| | Cold query, ms | Warm query, µs | Commit, ms | Cold scan, ms | Warm scan, ms |
| --- | --- | --- | --- | --- | --- |
| Rust | 4.4, 4.4, 4.2 | 13, 13, 13 | 31, 29, 27 | 1,063, 1,085, 858 | 192, 237, 140 |
| Browser | 29, 27, 26 | 700, 900, 1,900 | 46, 42, 54 | 2,786, 2,981, 2,786 | 683, 574, 658 |

A browser's warm query includes two messages between page and worker, and its scans include starting a
worker. It makes 1 request for a cold query, 1 for a commit and 15 for the cold scan; `lazypage sql` also
makes 15 for that scan.

The module is 2.2 MB, and 929,169 bytes after `gzip -9` (target: 1 MB). After the owning tab closed or
froze, another had finished its write and synced within 0.13 to 1.12 s (two runs of 50, loaded machine).

## A large VACUUM
`cargo test -p lazypage --test sql -- --ignored --nocapture`, development profile, one run. Dropping the
largest table of an 800 MB volume and vacuuming the other 480 MB, as one `strict` commit from a cold
replica, peaked at 212 MB of resident memory on the device. An index on a 20 GB volume was not run.
