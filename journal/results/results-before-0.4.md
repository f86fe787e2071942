# Figures of releases 0.2.0 and 0.3.0

These figures were in the manual until release 0.4.0. [Performance](../../docs/reference/performance.md) has the current ones.

All figures use the defaults (fsync, TLS, three replicas) on AMD EPYC VMs, whose speed varies by up to a factor of two. The *bad
link* has a 300 ms round trip, 1 Mbit/s down, 256 kbit/s up and 2% packet loss, and every wake includes its handshake. Unless a row
says otherwise, a figure is from one run of commit `ca6dc4a`, in `checked` mode, at scale 1, on three 4-core servers with separate load
generators. Those runs check the workload's invariants, but skip `integrity_check`. Workloads that are not in
[`workloads`](../../workloads) are in [`benchmarks/workloads`](../../benchmarks/workloads). That commit ran SQL
inside the node. Later ones use child processes, whose cost those figures omit.

```sh
lazypage-sim run workloads/morning.toml --mode checked --config client.toml --skip-integrity-check --reuse-databases \
    --work-dir work --report morning.json --machine-count 4 --machine-index $INDEX --rendezvous loadgen0:7900
```

## Cost of 0.3.0

Commit `6058e583`, which precedes the last fixes, against 0.2.0. They ran alternately, with servers and devices on one 32-core VM:
`lazypage-sim run WORKLOAD --mode checked --duration-s 45 --skip-integrity-check`.

| Three runs each | 0.2.0 (`bb9feb3`) | `6058e583` |
| --- | --- | --- |
| `morning.toml`, `--scale 0.1`: p99 from wake to commit, ms | 1,243; 1,213; 1,276 | 1,244; 1,231; 1,232 |
| Its node CPU, s | 51; 45; 73 | 69; 59; 69 |
| `hot.toml`: commits/s | 387; 387; 387 | 387; **37**; 387 |
| Its node CPU, s | 55; 55; 59 | 93; 418; 95 |

In the worst run, the host withheld much of the VM's CPU time, and 12,190 writes stayed unresolved.

## The morning wake

40,000 devices wake within 60 s on the bad link, on 6,000 databases of up to 20 GB. They commit 2,900 times a second. The time is
from the wake to its first acknowledged commit. Each run continues on the databases of the one before it.
[Results](results-0.2.md).

| Run | Wakes complete | p50, s | p99, s | Node CPU per commit, ms | KB down per warm wake: small volumes; 20 GB |
| --- | --- | --- | --- | --- | --- |
| First | 100% | 0.89 | 1.65 | 1.42 | 12; 34 |
| Second | 100% | 1.18 | 1.63 | 1.63 | 16; 40 |
| **Third, the worst** | 99.95% | 1.24 | **2.95** | 1.85 | 18; 43 |

In the third run, one node was saturated for about 12 s. On the same machines, release 0.1.0 completed 44% to 48% of the wakes,
with 4.9 to 5.3 ms of node CPU per commit.

| Variation | Result |
| --- | --- |
| A fourth and a fifth run, with `balance_load = false` | p99 3.75 s and 2.37 s |
| Three 8-core servers, three runs | p99 1.36 to 1.49 s |
| Servers restarted with empty caches, the kernel's too | 93.9% of the wakes complete |
| Twice the load, two runs | 52% and 57% complete, with fewer commits than at the normal load |
| One server killed at second 20 | 100% complete, p99 1.94 s. On slower machines and an earlier build, 83% completed |
| `morning_screens.toml`: a read after each write | 98.2% complete; the 20 GB volume falls behind |
| `peak.toml` for 120 s | 100% complete, p99 1.04 s |
| `tickets.toml`: triggers, FTS5, WITHOUT ROWID, UUID keys | 99.7% complete, p99 2.77 s, 2.2 ms per commit |
| `queued.toml` on 8-core servers: ten queued writes, 3 s wakes | p50 0.45 s, p99 0.95 s |
| `sleeper.toml`, two runs: 500,000 commits behind, with an expired key | p99 2.19 to 2.48 s, against 1.82 to 1.89 s with no cache |
| Chromium over HTTP/3, one machine, development build, three runs | p99 2.3 to 2.4 s warm; 2.9 to 3.1 s with first visits |

Details: [wakes](results-wake-0.2.md), [server CPU](../decisions/request-batches.md), [cold caches](../decisions/cold-start.md),
[failures](../decisions/placement.md), [browser](../decisions/browser-http3.md).

## Scale and overload

`peak_few_rows.toml --scale 10` has 400,000 devices and 60,000 small databases, and offers 30,000 commits a second. It ran for 70 s on 24 8-core servers.

| The hot volume's 3,000 writers use | Commits/s | Wakes complete | p99, s | Unresolved writes |
| --- | --- | --- | --- | --- |
| `checked` | 26,300 | 100% | 1.49 | 241,169: they keep conflicting on the same rows |
| `script`, while all other devices use `checked` | 29,400 | 100% | 1.30 | 0 |

One volume commits 3,500 times a second if its writers update separate rows (`saturation_own_jobs.toml`). `saturation.toml` reached 2,600 in
`script` mode, while the host took 0.6 cores from the leader. In `hot.toml`, at 396 commits a second, the leader uses 3.1 ms of CPU per commit.

With 1,000 expensive requests on one volume, the p99 of other volumes' `script` writes rises by 21% to 26%
(three rounds without link emulation; [sandbox](../decisions/sandbox.md)).

## Photos

`photos.toml`, one machine, worst of three runs: 7 s wakes on a 300 kbit/s uplink. A device sends 1.17 bytes per byte of a 20 KB or 400 KB
photo, and 1.16 for 5 MB. In `strict` mode, a 20 KB photo takes 1.32 (one run). [Results](../decisions/photo-uploads.md).

## Local operations

One 8-core machine with a local cluster and a database of 684 MB, commit `4193f18`, worst of three runs. [Results](../decisions/cold-start.md).

| Operation | Figure |
| --- | --- |
| Import | 2.1 s |
| Export with empty caches | 2.2 s |
| A new device's full scan with empty caches | 3.3 s |
| A `checked` commit on an idle cluster, p50; p99 | 5.3 ms; 9.3 ms |

## Other figures

In the series of `benchmarks/measure.py` on `morning.toml` at scale 1, release 0.2.0 took 1.17 to 1.35 ms of CPU time per commit, with a p99 of at most 1.41 s.
In the run of `measure_s3_cost.py` with 800 shards, the S3 requests of 0.3.0 cost $4,698 a month.
[results-peers.md](results-peers.md) has the runs beside the peers.
