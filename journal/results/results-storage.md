# Results: storage, summaries and garbage collection

VMs have AMD EPYC cores with 4 GiB each. Every figure is from one run unless stated. `BENCHMARK` stands for
`cargo run --release -p lazypage-storage-benchmark --features benchmark --`. It runs one shard's three replicas in one
process over an in-memory object store, and commits the pages that plain SQLite writes for the workload's job updates.
Its commits log whole pages, as `strict` ones do. The clusters ran build 038e029, and `BENCHMARK` the same storage code.

| Target | Result | Verdict |
| --- | --- | --- |
| The exact summary equals a model and takes at most 10 ms, warm | Equal; median 2.9 to 7.8 ms, at most 8.2 ms | Met |
| `behind_500000`: p99 `wake_to_first_ack` at most 3.5 s | 2.28 s; 2.43 s with 1% resident | Met |
| It is no slower than `cold` | 2.28 s against 2.25 s; with 1% resident, 2.43 s against 2.32 s | Missed by 34 and 106 ms |
| 300 leased snapshots read as they did | Every version that they contain matches | Met |
| Stored bytes at most 1.5 times those needed | 0.87 to 1.04 | Met |
| Stored bytes fall when leases end | 8,471 to 8,330 MB by themselves, 8,315 MB after `gc` | Met |
| Memory and log level off in 30 minutes at peak | Each node stays within 10% from minute 18 to 30, at 3.7 to 4.4 GB; the log at 44 to 56 MB | Met |
| Layers per read level off | 1.3, 2.5 and 3.1 at minutes 3, 15 and 30; at most 20 layers in a volume | Bounded by the merge above 24 layers; still rising slowly after 105 simulated minutes |
| Compaction raises p99 commit latency by less than 25% | 28.6 to 31.2 ms (9%) in 17 minutes with 5 minutes of retention; 32% with 90 s and one slow VM; 54% in the earlier 30-minute run | Met in the shorter run; not repeated for 30 minutes (`layer-upload-pacing.md`) |
| An idle volume takes at most 10 KB | 3.0 KB in the shard, and 0.15 KB for each lease | Met |

## The 20 GB volume after 500,000 commits

`BENCHMARK history`, on an 8-core VM. 4,876,894 pages, 400 commits/s in simulated time, default settings, 300 leases
spread evenly. Times are the median and maximum of 21 warm calls, and include the wire encoding, which is half or more.

| Summary | Pages | Encoded | After the last commit, up to 15 layers | Settled, 2 layers | After `gc`, 2 layers |
| --- | --- | --- | --- | --- | --- |
| (1, head] | 100,559 | 73 KB | 7.2 / 7.4 ms | 3.2 / 4.0 ms | 3.8 / 4.2 ms |
| (2, head] | 100,559 | 73 KB | 7.8 / 8.2 ms | 5.2 / 6.0 ms | 4.1 / 4.8 ms |
| (250,000, head] | 75,130 | 62 KB | 4.8 / 5.9 ms | 2.9 / 3.3 ms | 3.3 / 3.6 ms |
| The last 1,000 commits | 2,490 | 3 KB | 0.3 / 0.7 ms | 0.3 / 0.4 ms | 0.3 / 0.5 ms |

A first call takes up to 20 ms. An earlier build, on another VM, took 4.8 to 5.7 ms in the first column.

| State | Stored | Needed (versions compressed singly) | Ratio |
| --- | --- | --- | --- |
| 300 leases | 8,471 MB | 9,720 MB | 0.87 |
| The newest 30 | 8,330 MB | 8,230 MB | 1.01 |
| None | 8,330 MB | 8,045 MB | 1.04 |
| After `gc` (3 s) | 8,315 MB | 8,045 MB | 1.03 |

The ratio can be below 1 because older versions are stored as deltas. The last 30 leases held too little to be worth a
rewrite, and `gc` spares a base with at most 5% garbage.

The leased snapshots were checked by reading each page version at the first snapshot that contains it, and 1,100
sampled pages of every snapshot: 6.2 million reads. Each snapshot's versions of all changed pages were compared too.

For each commit, 6,770 B of compressed pages became 3,474 B flushed and 3,151 B compacted: a **write amplification** of
0.98 over the pages, or 1.91 over the flushed bytes. With flushes at 8 MiB it was 1.36 and 2.24. For each 1,000 commits:
1.1 PUT, 0.01 GET, 0.9 DELETE and 0.8 LIST.

## `sleeper.toml`

`lazypage-sim run workloads/sleeper.toml --mode script --skip-integrity-check`, scale 1, then again on the same volume
with `--resident-percent 1` after 500,000 more commits. Three 4-core VMs, one 8-core load generator, the bad link. Both
runs passed with no violation.

| `wake_to_first_ack`, p50 / p99 in ms | Working set resident | KB down | 1% resident | KB down |
| --- | --- | --- | --- | --- |
| `behind_1000` | 1,479 / 1,588 | 57 | 1,511 / 1,595 | 57 |
| `behind_500000` | 2,077 / 2,282 | 136 | 2,162 / 2,425 | 142 |
| `cold` | 2,039 / 2,248 | 145 | 2,089 / 2,319 | 149 |

Both groups are about a second faster than on build 9677ad6 (p99 3,226 and 3,307 ms; with 1%, 3,367 and 3,327 ms), and
`cold` gained more. A p99 of 200 devices is the second or third slowest wake, but the medians differ too, by 38 and 73 ms,
so the miss is not noise. Such a device downloads nearly as much as a cold one, presumably because all of its job pages
have changed. `resident-page-revalidation.md` has the cause of the difference.

## 30 minutes at peak

`lazypage-sim run benchmarks/workloads/soak.toml --mode script --duration-s 2160` (`peak.toml` with fewer rows) on three
**8-core** VMs, each with a node and a store on one disk, with default settings. `benchmarks/soak.py` recorded the nodes'
metrics. The run passed with no violation and no unresolved write, and a p99 `wake_to_first_ack` of 1.16 s. The hot volume's
writers sleep after minute 30, which leaves 2,600 commits/s.
Gauges are the maximum of any node in the 3 minutes before. Commit latency is from proposal to apply, on the leader.

| Minute | Commits/s | Memory of each node, GB | Cache, MB | Log, MB | Leases | Layers per read | Most layers | Stored, MB | Commit p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 3,005 | 2.90, 3.48, 2.51 | 1,908 | 49 | 43,114 | 1.3 | 12 | 2,578 | 49 |
| 6 | 3,004 | 3.13, 3.55, 2.92 | 1,985 | 50 | 40,574 | 1.5 | 14 | 3,280 | 44 |
| 9 | 3,004 | 3.49, 3.80, 3.28 | 2,084 | 50 | 40,555 | 1.9 | 14 | 3,674 | 48 |
| 12 | 3,004 | 3.61, 3.94, 3.98 | 2,145 | 51 | 40,570 | 2.0 | 15 | 4,013 | 48 |
| 15 | 3,003 | 3.66, 3.82, 4.10 | 2,145 | 48 | 40,594 | 2.5 | 17 | 4,665 | 51 |
| 18 | 3,002 | 3.69, 3.90, 4.16 | 2,145 | 51 | 40,557 | 2.4 | 17 | 5,140 | 42 |
| 21 | 3,006 | 3.78, 4.10, 4.26 | 2,145 | 56 | 40,573 | 2.5 | 18 | 5,280 | 56 |
| 24 | 3,004 | 3.72, 4.21, 4.25 | 2,145 | 47 | 40,556 | 2.8 | 17 | 5,518 | 61 |
| 27 | 3,005 | 3.90, 3.82, 4.33 | 2,145 | 44 | 40,588 | 2.7 | 18 | 5,878 | 62 |
| 30 | 2,999 | 3.95, 3.96, 4.40 | 2,145 | 44 | 40,572 | 3.1 | 20 | 5,810 | 74 |
| 36 | 2,600 offered | 3.77, 4.09, 4.18 | | | | | | | |

The earlier growth of memory is explained in `node-memory.md`. A drift of up to 10 MB a minute would not show in these figures.
Layers per read should grow with the logarithm of a volume's history, and a merge is forced above 24 layers; 30 minutes do not
show the limit.

For each commit, flushes wrote 2,116 B, compaction 2,042 B and checkpoints 119 B: a **write amplification** of 2.0 over the
flushed bytes, or 0.53 over the commit's compressed pages (8,079 B, which counts a logged delta as half a page). For each 1,000
commits: **1.2 PUT, 11.4 GET, 1.2 DELETE and 0.5 LIST**. Compaction's share was still rising, as snapshots expire only from minute 15.

### Compaction and commit latency

In minutes 30 to 36, all nodes paused compaction in every second period of 30 s (`compaction_pause_file`).

| Periods | Commits | Compacted | p50 | p99 | p99 of each node |
| --- | --- | --- | --- | --- | --- |
| Paused | 431,470 | 175 MB | 18.7 ms | 45.3 ms | 46, 49, 39 ms |
| Compacting | 468,427 | 2,861 MB | 20.1 ms | 69.8 ms | 57, 83, 56 ms |

That is 54% more. The method overstates it, since each period does the work of two and all shards resume together. But
the steady p99 also rose from about 47 ms before minute 18 to 61 to 74 ms as compaction grew, so the target counts as missed. The 25 ms
are 7% of the 350 ms that a commit takes on the bad link.

The machines were 40% idle, and in minutes 15 to 30 the p99 followed the bytes written: 56, 57 and 72 ms in the thirds of the
samples with 2, 6 and 16 MB/s of compaction. The guess was that the stores' fsyncs delay the log's. A later trace refuted it:
the slow commits coincide with the transmission of objects. `layer-upload-pacing.md` has the trace, the options and the new figures.

### One shard in simulated time

`BENCHMARK soak`: the busiest of 24 shards under `peak.toml`, with 250 volumes, the hot one cut to 0.8 GB, 500 commits/s
and a lease for each, with a 128 MiB cache. Each row has the maxima of its 3 minutes.

| Minute | Log | Tails | Layers of a volume: mean, most | Stored | Heap of a replica |
| --- | --- | --- | --- | --- | --- |
| 3 | 16.8 MB | 18.4 MB | 6.4, 14 | 770 MB | 313 MB |
| 9 | 17.3 MB | 19.0 MB | 7.6, 17 | 1,047 MB | 355 MB |
| 15 | 17.2 MB | 18.9 MB | 8.4, 17 | 1,210 MB | 387 MB |
| 21 | 17.6 MB | 19.4 MB | 8.8, 18 | 1,428 MB | 407 MB |
| 24 | 17.2 MB | 18.8 MB | 8.9, 19 | 1,775 MB | 443 MB |
| 30 | 17.4 MB | 19.1 MB | 9.0, 19 | 1,495 MB | 397 MB |

The heap includes the replica's simulated disk. Write amplification was 0.70 over the compressed pages and 2.40 over the
flushed bytes. For each 1,000 commits: 1.5 PUT, 12.6 GET, 1.1 DELETE and 0.8 LIST.

On an earlier build, `BENCHMARK latency` ran 3,000 commits/s on one shard with real fsync and an in-memory object store, for
40 s without and with compaction in alternation. The p99 rose from 26.2, 27.6 and 27.1 ms by 5%, 3% and 8%.

### Layers per read over a longer history

`BENCHMARK soak --minutes 360`, stopped after minute 105 and 3.2 million commits. Before each commit it looks up a uniformly
random page of that volume. Most such pages are in the oldest layer, so this is worse than the cluster's reads above.

| Minutes | Layers per read: mean | Highest mean of 3 minutes | Layers of a volume: mean at the end, most |
| --- | --- | --- | --- |
| 0 to 30 | 7.3 | 9.1 | 9.2, 20 |
| 30 to 60 | 8.5 | 9.7 | 9.5, 22 |
| 60 to 90 | 9.7 | 11.3 | 9.8, 22 |
| 90 to 105 | 9.6 | 10.3 | 10.0, 21 |

The figure falls by 2 to 3.5 about every 23 minutes, and its trend still rises, so the measurement shows no plateau. The limit
is in the code: a lookup probes each layer at most once, and `select_tier_merge` always returns a merge above `max_layer_count`,
24. `small_changes_do_not_rewrite_the_base` checks that over 500 flushes. A volume can exceed it while compaction is behind, and
the inputs of a running long task do not count towards it.

## A large shard

`BENCHMARK state` on six cores of the shared development machine, with all of it in one shard, which a cluster would spread
over 24 or more.

| Quantity | Result |
| --- | --- |
| Memory of each of 60,000 idle volumes with 3 layers | 2,992 B |
| Memory of each of 400,000 leases | 148 B |
| Their checkpoint | 35.5 MB; 1.6 s together with a compaction plan and a sweep |
| CPU of an idle hour, three replicas, Raft included | 6.4 s |
| Leases, three replicas on one core, no fsync | 45,000/s |
| CPU of a chained 8 KB commit, three replicas and the flush, no fsync | 153 µs |

## Where each behaviour is tested

Tests marked * run on real processes (`crates/cli/tests`). The others are in `crates/shard`, `crates/layers` and `crates/store`.

| Behaviour | Tests |
| --- | --- |
| Collection across crashes and changes of leader | `leased_snapshots_survive_constant_collection_and_faults`, `a_slow_scan_is_exact_or_reset_…`*, the fault campaign |
| Compaction's rate limit | `compaction_writes_at_its_rate_limit` |
| Orphans, abandoned uploads, deleted volumes | `deleted_volumes_and_orphans_are_swept_…`, `abandoned_uploads_and_imports_are_swept`, `deleting_a_volume_frees_its_objects`* |
| Leases: held, released, revoked, expired, late | `a_lease_holds_its_snapshot_until_…`, `delayed_sync_requests_leave_no_lease_…`* |
| Named and hourly snapshots; a clock that jumps | `a_name_retains_a_snapshot_…`, `recent_and_hourly_snapshots_expire_on_time`, `clocks_that_jump_a_year_…` |
| Log, restore, and the space that a lease holds | `a_restore_is_a_new_commit_in_the_log`*, `restore_undoes_a_bulk_update_and_strands_no_outbox`* |
| Exact summaries, also from an expired snapshot | `retained_snapshots_match_the_model`, the random test |
| Reset; expiry of outcome records | `an_expired_lease_frees_its_space_…`*, `write_older_than_the_outcome_records_is_unknown_and_not_applied`* |
| An idle head, an own commit, truncated pages | `an_idle_head_and_the_snapshot_of_an_own_commit_…`*, `truncated_and_regrown_pages_…`* |
| Stores and S3 conform; an outage | `lazypage_store_conforms`, `seaweedfs_conforms`, `commits_continue_during_an_outage_…`* |
| Stores are added, drained and removed under load | `every_store_process_is_replaced_under_load`* |
| A rebuild from object storage | `a_rebuild_recovers_the_last_checkpoint_…`, `a_rebuild_states_what_it_recovered_…`* |

No test runs a whole cluster on S3; `object-store.md` has one manual run.
