# Results: storage, summaries and garbage collection

VMs have AMD EPYC cores with 4 GiB each. Every figure is from one run unless stated. `BENCHMARK` stands for
`cargo run --release -p lazypage-storage-benchmark --features benchmark --`. It runs one shard's three replicas in one
process over an in-memory object store, and commits the pages that plain SQLite writes for the workload's job updates.

| Target | Result | Verdict |
| --- | --- | --- |
| The exact summary equals a model and takes at most 10 ms, warm | Equal; median 3.2 to 6.1 ms, at most 6.9 ms | Met |
| `behind_500000`: p99 `wake_to_first_ack` at most 3.5 s | 3.23 s; 3.37 s with 1% resident | Met |
| It is no slower than `cold` | 3.23 s against 3.31 s; with 1% resident, 3.37 s against 3.33 s | Met; missed by 40 ms with 1% |
| 300 leased snapshots read as they did | Every version that they contain matches | Met |
| Stored bytes at most 1.5 times those needed | 0.87 to 1.04 | Met |
| Stored bytes fall when leases end | 8,480 to 8,333 MB by themselves, 8,139 MB after `gc` | Met |
| Memory, log and layers level off in 30 minutes at peak | They do on one shard in simulated time. The cluster did not carry the load | Partly shown |
| Compaction raises p99 commit latency by less than 25% | 3%, 5% and 8% | Met, in one process |
| An idle volume takes at most 10 KB | 2.4 KB in the shard, and 0.4 KB for each lease | Met |

## The 20 GB volume after 500,000 commits

`BENCHMARK history`, on an 8-core VM. 4,876,894 pages, 400 commits/s in simulated time, default settings, 300 leases
spread evenly. Times are the median and maximum of 21 warm calls, and include the wire encoding, which is about half.

| Summary | Pages | Encoded | After the last commit, up to 18 layers | Settled, 2 layers | Merged into 1 layer |
| --- | --- | --- | --- | --- | --- |
| (1, head] | 100,833 | 73 KB | 5.3 / 5.9 ms | 4.6 / 4.9 ms | 6.1 / 6.4 ms |
| (2, head] | 100,833 | 73 KB | 5.7 / 6.3 ms | 4.3 / 4.7 ms | 5.7 / 6.9 ms |
| (250,000, head] | 75,377 | 62 KB | 4.8 / 5.3 ms | 3.5 / 4.1 ms | 3.2 / 5.2 ms |
| The last 1,000 commits | 2,452 | 3 KB | 0.3 / 1.0 ms | 0.3 / 0.4 ms | 1.3 / 1.9 ms |

A first call takes up to 27 ms, and 674 ms on the merged layer.

| State | Stored | Needed (versions compressed singly) | Ratio |
| --- | --- | --- | --- |
| 300 leases | 8,480 MB | 9,721 MB | 0.87 |
| The newest 30 | 8,333 MB | 8,230 MB | 1.01 |
| None | 8,333 MB | 8,045 MB | 1.04 |
| After `gc` (63 s) | 8,139 MB | 8,045 MB | 1.01 |

The ratio can be below 1 because older versions are stored as deltas. The last 30 leases held too little to be worth a
rewrite. This `gc` rewrote the base; the rule that spares a base with at most 5% garbage came later.

The leased snapshots were checked by reading each page version at the first snapshot that contains it, and 1,100
sampled pages of every snapshot: 6.2 million reads. Each snapshot's versions of all changed pages were compared too.

For each commit, 6,765 B of compressed pages became 4,098 B flushed and 5,083 B compacted: a **write amplification** of
1.36 over the pages, or 2.24 over the flushed bytes. For each 1,000 commits: 2.0 PUT, 1.8 GET, 2.0 DELETE and 0.8 LIST.

## `sleeper.toml`

`lazypage-sim run workloads/sleeper.toml --mode script --skip-integrity-check`, scale 1, then again on the same volume
with `--resident-percent 1` after 500,000 more commits. Three 4-core VMs with a 3 GB disk cache, one 8-core load
generator, the bad link. Both runs passed with no violation. The build was 9677ad6 or shortly after, before later work on
the wake.

| `wake_to_first_ack`, p50 / p99 / max in ms | Working set resident | KB down | 1% resident | KB down |
| --- | --- | --- | --- | --- |
| `behind_1000` | 1,594 / 1,941 / 2,414 | 105 | 1,641 / 1,828 / 1,946 | 105 |
| `behind_500000` | 2,733 / 3,226 / 3,298 | 240 | 2,874 / 3,367 / 3,581 | 248 |
| `cold` | 2,975 / 3,307 / 3,374 | 262 | 2,982 / 3,327 / 3,808 | 263 |

With 200 devices in a group, a p99 is the second or third slowest wake, so 40 ms is within its noise. The median of
`behind_500000` is below that of `cold` in both runs. Such a device downloads nearly as much as a cold one, presumably
because all of its job pages have changed.

## 30 minutes at peak

`BENCHMARK soak`: the busiest of 24 shards under `peak.toml`, with 250 volumes, the hot one cut to 0.8 GB, 500 commits/s
and a lease for each, in simulated time with a 128 MiB cache. Each row has the maxima of its 3 minutes. It ran before the
rule for settled history was added.

| Minute | Log | Tails | Layers of a volume: mean, most | Stored | Heap of a replica |
| --- | --- | --- | --- | --- | --- |
| 3 | 16.9 MB | 8.4 MB | 6.3, 16 | 808 MB | 292 MB |
| 9 | 16.9 MB | 8.3 MB | 7.8, 20 | 1,248 MB | 334 MB |
| 15 | 17.3 MB | 8.3 MB | 8.4, 19 | 1,415 MB | 352 MB |
| 21 | 16.8 MB | 8.4 MB | 8.8, 20 | 1,533 MB | 361 MB |
| 27 | 17.0 MB | 8.3 MB | 9.3, 23 | 1,697 MB | 359 MB |
| 30 | 17.3 MB | 8.3 MB | 9.3, 22 | 1,584 MB | 359 MB |

The heap includes the replica's simulated disk. Write amplification was 0.85 over the compressed pages and 2.23 over the
flushed bytes. For each 1,000 commits: 3.1 PUT, 17.3 GET, 2.6 DELETE and 0.8 LIST.

**The same on real machines failed as a load test.** `lazypage-sim run benchmarks/workloads/soak.toml --mode script`
(`peak.toml` with fewer rows) ran on three 4-core VMs with five 8-core load generators, on the same early build as above.
The servers were about 85% busy, only 0.3% of wakes completed in their window, and the cluster acknowledged 1,113 commits/s
of 3,000, leaving 69,311 writes unresolved. There was no violation. It was not repeated. It shows only how storage behaves
in 30 minutes of overload:

| For each node | Minutes 2 to 6 | Minutes 21 to 30 |
| --- | --- | --- |
| Resident memory, with a 2 GB cache | 3.9 to 4.4 GB | 5.6 to 6.4 GB, rising by about 30 MB a minute |
| Log of all 24 replicas | 35 to 141 MB | 85 to 493 MB, not rising |
| Layers of a volume: mean, most | 5.4, 17 | 7.0, 20 |

Memory had slowed but was not flat, and the cause of its growth was not found.

## Compaction and commit latency

`BENCHMARK latency` on an 8-core VM: 3,000 commits/s and as many leases on one shard, three replicas on four threads with
real fsync on one disk, 10 s of retention, 40 s a run, in alternation. About 215 MB were compacted in each run.

| Run | Without compaction: p50 / p99 | With: p50 / p99 | p99 rises by |
| --- | --- | --- | --- |
| 1 | 3.9 / 26.2 ms | 3.8 / 27.5 ms | 5% |
| 2 | 3.3 / 27.6 ms | 3.2 / 28.3 ms | 3% |
| 3 | 3.2 / 27.1 ms | 3.6 / 29.2 ms | 8% |

The object store is in memory here, so compaction competes for CPU but not for the disk.

## A large shard

`BENCHMARK state` on an 8-core VM, with all of it in one shard, which a cluster would spread over 24 or more.

| Quantity | Result |
| --- | --- |
| Memory of each of 60,000 idle volumes with 3 layers | 2,449 B |
| Memory of each of 400,000 leases | 382 B |
| Their checkpoint | 29.6 MB; 1.2 s together with a compaction plan and a sweep |
| CPU of an idle hour, three replicas, Raft included | 5.5 s |
| Leases, three replicas on one core, no fsync | 35,000/s |
| CPU of a chained 8 KB commit, three replicas and the flush, no fsync | 120 µs |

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
