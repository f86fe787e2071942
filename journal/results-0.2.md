# Runs of 0.2.0 on separate machines

Every figure is from one run unless it is a range.

## The morning wake in `checked` mode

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

## Photos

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
How the cycle forms is unknown: a unit test with a repeated id did not produce one.

## The property test of P8 and P9

`crates/cli/tests/seen_writes`. On 0.1.0, all 32 seeds fail. If every row is read first, 29 fail on an omitted own write and 3 on
a changed rowid. With the whole volume on each device, 17 fail: 15 on an omitted write, and 2 on a note under another job.

Seeds 0 to 5,999, 300 on each of twenty 8-core VMs, take about 4 minutes. The first such run failed 45 seeds, each on a write
that changed nothing in its device's reads and committed after a retry. In the three that were traced, the outbox held a refused
write. A write that depends on one is withdrawn and not shown, but was listed as `Queued` without an error. It now
has its error, and the test skips the comparison only for a write that has one. The second run passed all 6,000 seeds, with 1,072,950 writes.
