# An independent test of the operator's tools

A model ran this test on the unchanged programs of release 0.4.0. It covers backup, restore, rebuild, import, export, forks and upgrades.

## Finds

Each case failed in at least two runs, and its control passed. K677 came from the random runs, and the others from reading the code or from earlier leads.

| Id | Rank | Effect | Case |
| --- | --- | --- | --- |
| K670 | 2 | A resumed import applies a write from before a first sync twice | `import_export/resumed_import_applies_write_twice` |
| K671 | 2 | A restored cluster's restore point has a shard of the old cluster | `recovery/continued_backup_mixes_two_clusters` |
| K672 | 2 | With the backup's clock behind, `restore --at` includes a later commit | `recovery/backup_clock_misdates_restore_point` |
| K673 | 2 | One point from the future stops the expiry, and hides the lag | `recovery/future_restore_point_blocks_expiry` |
| K674 | 2 | After a late marker, the expiry deletes the objects of later points | `recovery/late_marker_damages_later_points` |
| K675 | 3 | `finish-upgrade` succeeds for 3 s after a node has stopped | `upgrade/finish_upgrade_accepts_stopped_node` |
| K676 | 2 | An object that is absent for a moment finally refuses queued writes | `recovery/unmounted_backup_refuses_queued_writes` |
| K677 | 3 | Beside a second backup, `--once` reports an intact backup as corrupt | `recovery/concurrent_expiry_reports_corrupt_backup` |
| K678 | 2 | After a failed read, a release leaves the backup's secret key | `security/release_leaves_backup_credentials` |

## Random faults on S3

Five runs of 7 to 10 minutes used three nodes and three shards. The cluster's storage and the backup's target both had faults in up to 60% of their requests:

- Statuses 500, 503, 429, 403 and 409, and resets, before or after the request took effect.
- Truncated replies, and delays beyond the nodes' request timeout.
- Puts and deletes that took effect up to 25 s late, and interrupted puts that left an empty object.

Four runs used a mock whose listings have pages of 20 names. One used SeaweedFS 4.18 behind the same faults, and restarted it 7 times.
Each run alternated load with a restore or a rebuild. The recovery's command was first killed at a random time, and then repeated.

A model held the rows of every LSN of every volume. Each export and each replica read had to equal it, and each export had to pass `integrity_check`.
A restore had to have every commit from before its reported time, and a rebuild every commit from before the last `gc`.

| What | Count |
| --- | --- |
| S3 requests, and those with a fault | 220,068; 24,429 |
| Acknowledged writes, remote and from devices | 5,387 |
| Imports, and those that were interrupted | 68; 51 |
| Forks; volume restores; undeletes; purges | 81; 280; 92; 89 |
| Backup restores; rebuilds; releases | 24; 16; 18 |
| Machines killed; stopped; paused | 150; 121; 55 |
| Backup processes killed | 304 |
| Compared exports; replica reads; recovered volumes | 1,350; 1,344; 416 |
| Writes that were queued across a recovery | 193 applied once; 188 stayed in the outbox, and were not applied |

No comparison failed, and no server or continuous backup exited by itself. One recovery was not compared, because the test deleted its own directory.
One rebuild was refused once because "the owner is running", probably after a late put of a checkpoint. Its repetition succeeded.

Limits: each volume had one writer and at most about 10 MB. No network between nodes was cut. The checker was not tested against a mutated product.

## Upgrades

- Two of those runs restarted machines 126 times, each time with 0.4.0 or a later development build, chosen at random. Backup processes were mixed too, and devices were of 0.4.0.
  Those builds had few of the changes for 0.5.0, and `finish-upgrade` did not run. So this test must be repeated on the release.
- Two clusters of 0.1.0, on S3 with faults and on stores, were killed, and then killed 15 times during their start with 0.4.0. All rows, named snapshots and queued writes arrived.
- Commit f98ed60b, which is no release, refuses the restore points of 0.4.0 with `UnsupportedVersion`. So the random test could not use it.

## Earlier leads

| Lead | Result |
| --- | --- |
| An expiry by a late point deletes the objects of the next one | Confirmed: K674 |
| A future-dated point blocks the expiry | Confirmed: K673 |
| L10: devices, forks and killed nodes during a restore or an upgrade | Held in the random runs. They had no cloned or in-flight write at the recovery |
| L16: disk images store checkpoints while listings fail | They do. After the original had restarted, a rebuild recovered the original's rows (1 run) |
| L17: killed backups on SeaweedFS | Held: 74 kills, then 3 restores |
| L8: a sound volume is reported as `Corrupt` | No client got it from a volume. The last cluster's logs of two runs did not have it |
| `cluster force` beside a backup | Held in 3 runs: the backup continued, and a restore equalled the forced cluster |
| A process ends without a log line | Did not recur |

## Other tests that held

- A device met a restore of an earlier point, and then one of a later point that has its queued write. In 16 combinations, with retries, the write was applied once.
- `restore --verify` of 240 MB on a link of 3 MB/s finished in 81 s. At 1.5 MB/s the copy finished too, but `backup release` twice exited with 6 and called it stalled.
  It counts only whole objects as progress.

## Leads left

- `backup release` checks the current state, not the last checkpoint. If a compaction has replaced an uncopied object, a rebuild right after the release could lack it.
- A directory target that is unmounted and mounted again within one round would hide objects that the backup counts as stored.
- A backup process of 0.4.0 decodes each captured state, so it should stop advancing once a later cluster version stores new fields. upgrading.md does not mention that process.
- `backup restore`, repeated after the release, should leave a hold that nothing ends.
- With `disable_conditional_put`, an interrupted put on SeaweedFS could empty the object of its own retry.
- Not tried: upgrades from 0.2.0 and 0.3.0 under faults, partitions during a restore, power loss of the target, and volumes above 30 MB.
