# Runs of 0.2.0 on separate machines

Every figure is from one run unless it is a range.

## The morning wake on commit `ca6dc4a`

`workloads/morning.toml`, scale 1, `checked`, the bad link, three 4-core servers and four 8-core load generators. All rows used the same VMs,
in this order, and none had a violation. The builds did not alternate, because a server's disk holds only one set of databases;
[results-release-comparison](results-release-comparison.md) alternates them at scale 0.1.

| Build | Run on the databases | Wakes complete | p50, s | p99, s | Node; machine CPU per commit, ms |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1 | 43.6% | 8.4 | infinite | 4.92; 6.75 |
| 0.1.0 | 2 | 48.4% | 7.8 | infinite | 4.98; 6.65 |
| 0.1.0 | 3 | 45.1% | 8.6 | infinite | 5.28; 7.38 |
| Interim, upgraded in place | 4 | 100% | 1.16 | 1.58 | 1.64; 2.35 |
| Interim with the 24 ms tick, restarted | 5 | 100% | 1.23 | 1.64 | 1.62; 2.34 |
| `ca6dc4a`, new import | 1 | 100% | 0.89 | 1.65 | 1.42; 2.16 |
| `ca6dc4a` | 2 | 100% | 1.18 | 1.63 | 1.63; 2.37 |
| `ca6dc4a` | 3 | 99.95% | 1.24 | 2.95 | 1.85; 2.72 |
| `ca6dc4a`, restarted, `balance_load = false` | 4 | 99.83% | 1.22 | 3.75 | not read |
| The same | 5 | 100% | 1.22 | 2.37 | not read |

In the third run, the p99 of seconds 14 to 26 was 2.3 to 9.3 s, and that of most other seconds 1.4 to 1.9 s. The balancer moved at least four
leaders in that period, and one node went from 2.2 to 3.3 cores. The moves were the first suspect, and that guess was wrong: without them,
the next two runs had the same episode, at seconds 16 to 25 and 13 to 23. All are about as far from the setup's `gc`, so a flush or a compaction is the next
suspect. It has not been profiled.

The continuous writers' first write arrives at a random time, so their wakes of the first 5 s are about 120 of the slowest 400.

## Ten times the customer

`peak_few_rows.toml --scale 10`, `checked`, 24 8-core servers, 192 shards. No run had a violation.

| Build, generators of 8 cores | Hot volume's mode | Commits/s | Wakes complete | p50; p99, s | Unresolved writes |
| --- | --- | --- | --- | --- | --- |
| Interim, 18, for 90 s | `checked` | 20,951 | 75.2% | 0.94; infinite | 294,841 |
| `ca6dc4a`, 32, for 70 s | `checked` | 26,336 | 100% | 0.77; 1.49 | 241,169 |
| `ca6dc4a`, 32, for 70 s | `script` | 29,434 | 100% | 0.78; 1.30 | 0 |

In the first run, 23 servers used 2.4 to 3.8 of their 8 cores, so the generators were the likely limit. The hot volume's node refused 2.75 million
writes. Its 3,000 writers offer 4,000 commits/s on shared rows, and each conflict is retried, so in `checked` mode that volume collapses.

## Product size

Lines of Rust under `crates/*/src` and `bindings/*/src`, without test files and test tools: 52,856 in 0.1.0, and 83,794 at `58c9f2e`.

## The morning wake on an earlier build

`workloads/morning.toml`, scale 1, `checked`, the bad link. Three 4-core servers with a node and a store each, and four 8-core
load generators. All runs used the same VMs, and skipped `integrity_check`. None had a violation.

| Build | Servers | Wakes complete | p50, s | p99, s | Commits/s | Node CPU per commit, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | | 49.7% | 7.8 | infinite | 1,545 | 4.82 |
| 0.2.0 | Restarted just before the run | 90.7% | 2.13 | infinite | 2,601 | 2.45 |
| 0.2.0 | The same processes, in their second run | 100% | 1.59 | 2.51 | 2,935 | 2.18 |

The 0.2.0 build ends at "Sync with a checked write only if it is refused". In the second run, a machine used 3.04 ms per
commit and 2.9 to 3.2 of its 4 cores. Warm devices downloaded 16.3 KB per wake, or 35.7 KB on the 20 GB database, where their
p99 was 3.07 s and 3.7% of their writes conflicted.

The first run of 0.2.0 was not profiled. It failed wakes while the machines used 2.8 to 3.3 cores, so the candidates are cold
page caches, admission that sheds load before saturation, and leader moves. 0.1.0's 15 GB of data opened under 0.2.0.

A profile on 1,500 small volumes, before the removal of the sync from each write: kernel 18%, SQLite 12%, allocator 12%,
shard and layers 11%, QUIC and cryptography 9%, zstd 6%.

## Photos on an earlier build

`benchmarks/workloads/photos.toml`, scale 1, on one 8-core VM. Every write commits. Bytes up per byte of photo, against a target of 1.2:

| Photos | `checked` | `script` | `strict` |
| --- | --- | --- | --- |
| 5 MB | 1.19 | 1.19 | 1.20 |
| 400 KB | 1.21 | 1.22 | 1.23 |
| 20 KB | 1.42 | 1.39 | 1.75 |

With parity packets on uploads, interleaved chunks and a full uplink queue, the ratios were 1.43 to 1.50, and 1.69 for small
photos in `strict` mode. The remainder for small photos was not broken down.

## Faults

Three servers on separate machines for 200 s, with power loss on one and on all, a partition and a pause.
`lazypage-stress` applied 75,252 writes, and `faults.toml` (`checked`, scale 0.4) ran 38,585 operations. Neither had a violation.
An earlier run also had a one-way partition, a wiped disk, and a restart while another node was dead. Its history was clean, but
125 retries failed with `RowidTaken`, because a local collision did not release the rowid slot.

`workloads_keep_every_promise_under_faults` failed 4 of 56 runs with "the outbox has no write". The outbox's requirements can form
a cycle, so a retry tried to release the write that it had just replaced. A write is now excluded from its own dependents.
The cycle came from a write that reused the id of a discarded one ([write-cancellation](../decisions/write-cancellation.md)).

## The property test of P8 and P9

`crates/cli/tests/seen_writes`. On 0.1.0, all 32 seeds fail. If every row is read first, 29 fail on an omitted own write and 3 on
a changed rowid. With the whole volume on each device, 17 fail: 15 on an omitted write, and 2 on a note under another job.

Seeds 0 to 5,999, 300 on each of twenty 8-core VMs, take about 4 minutes. The first such run failed 45 seeds, each on a write
that changed nothing in its device's reads and committed after a retry. In the three that were traced, the outbox held a refused
write. A write that depends on one is withdrawn and not shown, but was listed as `Queued` without an error. It now
has its error, and the test skips the comparison only for a write that has one. The second run passed all 6,000 seeds, with 1,072,950 writes.
