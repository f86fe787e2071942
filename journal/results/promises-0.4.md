# The promises of 0.4.0, and what checks them

The checker wrote none of the product. [promises-0.2](promises-0.2.md) quotes each promise of the earlier documents, and
[promises-0.3](promises-0.3.md) lists those that became narrower. This file adds the features of 0.4.0.

| Checker | Faults | In CI |
| --- | --- | --- |
| **Promise check**, `testing/promises` | Real processes: kills, reboots, pauses, partitions, wiped, older and corrupt disks, zones, drains. Devices are killed, cloned and restored | `promises`: 10 of its 41 kinds of fault, on three nodes, with and without zones |
| **History check** and **SQL check** | The seeded simulation, which also drops unsynced writes; the stress test; the simulator | `tests` |
| **Tests** and **cases** | One directed scenario each | `tests`, `cases`, `python`, `browser`, `s3` |

Only `check-release` runs the promise check with five or six nodes, drains, corrupt disks or S3. CI does not.

## The brief, and P1 to P9

| Promise | Checked under faults by | CI |
| --- | --- | --- |
| B1, P1: an acknowledged commit survives, and is in every later snapshot | Promise check (`LostCommit`), history check | Yes |
| B2, P2: a commit follows its base, a refusal has no effect, a retry applies once | Promise check (`WrongBase`, `RefusedButApplied`, `DuplicateCommit`), history check | Yes |
| B3, P3: a read returns its snapshot, or an explicit error | Promise check (`WrongRead`, `WrongExport`, `WrongSummary`), history check | Yes |
| B4, P4: snapshots move forward, and a sync has every earlier commit | Promise check (`SnapshotRegression`, `StaleSync`), history check | Yes |
| B5, P5: partitions and overload never mislead | All kinds; `StuckCluster` after 60 s | Yes. The promise check has no overload |
| B6: writers on a busy database do not starve | Benchmarks, without faults. K22 is open | No |
| B7, P6: a lease keeps its snapshot | Promise check (`LeasedSnapshotExpired`), history check | Yes, but not at 500,000 snapshots |
| B8: a morning's wakes mix no versions | The simulator with `--history` | At a small scale |
| P7: a queued write is applied once or reported | Promise check (`DroppedWrite`, `DeviceOrder`), history check, SQL check | Yes |
| P8: no silent overwrite | Promise check (`SilentOverwrite`, `UnseenOverwrite`), SQL check | Yes |
| P9: what the device saw commits | Promise check (`WrongWriteResult`, `WrongRowid`, `WrongView`), SQL check | Yes |

## New in 0.4.0

| Promise | Checked under faults by | CI |
| --- | --- | --- |
| Node.js has P2 to P9 | Promise check, with two Node.js devices | Yes |
| Node.js never makes the event loop wait for the network | `event-loop.test.js`; no server fault | Yes |
| A transaction is atomic and serializable, and runs again only if the earlier attempt never applies | Node.js: promise check. Rust: `reruns.rs`, stress test. Browser: `transaction.test.js`, with closed tabs but no server fault | Yes |
| The same through Drizzle and Kysely | `orm-scenarios.js`; no fault | Yes |
| P11: a watch's results are snapshots, move forward and miss no change | Promise check (`WrongRead`, `WatchRegression`, `MissedChange`), in Python and Node.js. Browser: `watch.test.js`, with crashed and frozen tabs | Yes |
| `useQuery` shows no rows of earlier parameters | `react-page.js`; no fault | Yes |
| HTTP queries are linearizable, and writes apply once and respect `based_on` | Promise check; `remote_sql_is_linearizable_under_faults` | Yes |
| P12: a pooled connection never goes back, and `max_staleness` bounds its age | Promise check (`SnapshotRegression`, `StaleSync`) | Yes |
| P12: a dead worker's outbox is uploaded | Promise check (`StuckOutbox`, `DroppedWrite`) | Yes |
| Under a root, only its own device uploads a write | `test_server.py`, with killed workers but no server fault | Yes |
| P10: a fork has the bytes of its snapshot, whatever happens to its relatives | Promise check (`WrongFork`): forks of forks, whose parents are overwritten, collected and purged. `forks.rs` | Yes |
| P10: `--at` selects the newest retained snapshot at or before the time | Promise check (`WrongTimeLookup`), for named and recent snapshots. `snapshot_times.rs`, for minutes | Yes |
| A restore commits the content of its snapshot, once | Promise check (`JournalMismatch`, `WrongExport`) | Yes |
| P10: the feed has each commit in order, and none again after its acknowledgement | Promise check (`FeedGap`, `FeedDuplicate`), with a consumer that is killed. `feed.rs` | Yes |
| P10: the feed's changes, applied to a copy, give that commit's rows | Promise check (`WrongFeedCommit`, `WrongFeedState`). `feed.rs` also has schema changes | Yes |
| A restored volume equals a snapshot, also after killed backups and during expiry | Promise check (`WrongBackup`), with a target in a directory. The drills, also on SeaweedFS | Yes |
| The newest restore point has every commit older than the lag | Promise check (`StaleBackup`) | Yes |
| After a restore, no queued write applies twice | `queued_writes_are_reported_applied_once_or_refused`. The promise check moves no device to the restored cluster | Yes |
| The loss of a zone loses nothing, and three voters keep serving | Promise check with `--zones`; `zone_faults_lose_no_commit_and_halt_no_group_of_three_voters`; the cases in `zones/` | Yes. `zone_wipe` is only in `check-release` |
| A restarted process rejoins beside a dead node; a rebooted one loses nothing | Promise check (`crash_after_death`, `all_kill:reboot`), simulation | Yes |
| A rolling upgrade and its rollback keep serving | `rolling_upgrade_and_rollback_under_load`, under the history check. No other fault occurs meanwhile, and no real field is gated yet | Yes |
| A deferred write commits once | `deferred_writes_commit_once_although_their_leader_is_killed`, under the history check | Yes |
| Admission protects other volumes | Unit tests and benchmarks; no fault | The unit tests |
| Without request budget, leases hold, a rebuild loses at most 30 s, and a purge is not delayed | `budget.rs`; `leased_snapshots_survive_faults_without_a_request_budget` | Yes, on a simulated store |

**No checker under faults** covers Kotlin, Swift, Amazon S3, or a device's real power loss. The self-test has 56 mutations of a fixed history, 14 of
them for forks, `--at`, the feed and backups. Those show that each oracle can fail; the product itself was not mutated for them.

## Attempts to break three features

Each had about ten minutes, on 44d98158.

| Feature | Attempt | Result |
| --- | --- | --- |
| Browser transactions and watches | 470 increments from 14 tabs that crashed, closed or froze. Caught errors, `OR ROLLBACK` and COMMIT in a callback | None lost or repeated; every watch ended on the last value |
| `useQuery` | A table that is missing, altered, dropped and created again; a refused write; a restore; a recreated volume | Right rows each time. An `undefined` parameter threw during the render, which unmounted the page; fixed in 35891396 |
| The replica pool | 2,244 acknowledged writes of four users under one root, with workers killed | None lost, repeated or committed under another device |
| | A renewed token in the configuration file | The retained replica kept the expired one, so each `connect` failed; fixed in 55ff9cfd |
| | A refused write under a root | The next user took its directory, and could list that write; fixed in 55ff9cfd |
| | A revoked user's write in a shared directory that `replica` names | The next user uploaded it, as P12's limits say |
| The request budget | 96 shards with writes for 3 minutes on an S3 mock; the budget was spent after 50 s | The log stayed under 1.5 MB, and the backup's lag under 6.5 s at `--interval 5s`. Purges erased their bytes in 25 s, and in 2 s with a killed leader. A rebuild lost at most 27.5 s |

## The release's check

`WEED=PATH testing/promises/check-release 770100 DIRECTORY` ran first on the release builds of b893e608, with new seeds. It had 24 cores and one disk, and took 11 minutes.
Each cluster had 360 s of faults. **Three runs passed and one failed, so the command failed.** No commit was lost or repeated, and no read was wrong.

| Seed | Cluster | Commits: model, simulator | Faults: servers, devices | Node stops: reboots, restarts | Result |
| --- | --- | --- | --- | --- | --- |
| 770100 | 3 nodes | 38,064; 50,298 | 21; 326 | 17; 14 | Passed |
| 770101 | 5 nodes | 34,492; 50,307 | 29; 326 | 26; 16 | Passed |
| 770102 | 6 nodes in zones | 20,759 | 40; 330 | 32; 26 | **Failed:** one write got an error of the wrong kind ([K482](../bugs/bug-k482-stale-token-error.md)) |
| 770103 | 3 nodes in zones, on SeaweedFS | 10,255 | 53; 301 | 47; 39 | Passed |

That is 103,570 commits compared with plain SQLite, and 100,605 more under the history check. The 143 server faults include all 41 kinds, but no cluster had
all of them, and the one on SeaweedFS has no zone fault. The runs also checked 134,431 deliveries of the feed, 1,097 exports of forks, 216 forks by time, and 1,288 restored volumes.
Faults are signals and edits of files on one machine, so no unsynced write was dropped.

After the fix of K482, the last change of the product, the command ran again with the same seeds, beside other load. **All four runs passed.**
Seeds fix the faults but not the threads' timing, so this does not show that the race of K482 occurred again.

| Seed | Commits: model, simulator | Faults: servers, devices |
| --- | --- | --- |
| 770100 | 25,982; 50,296 | 21; 312 |
| 770101 | 25,532; 50,307 | 36; 336 |
| 770102 | 15,150 | 43; 375 |
| 770103 | 6,534 | 46; 296 |

## Rehearsals

All ran on the code of 8f9a9350, on 24 cores that other builds and tests shared, at load averages of 40 to 400. No run lost a commit or gave a
wrong answer. A run that ends with `StuckCluster` may skip the comparison with the model.

| Seeds | Clusters | Commits: model, simulator | Result |
| --- | --- | --- | --- |
| 5001 | 3 nodes, before any change to the check | 4,048 | Passed |
| 1, 2 | CI's pair | 12,231 | Both failed with `StaleBackup`. The guarantees named the wrong time |
| 6100 | 3 nodes | 6,765 | Passed |
| 6101, 6102, 6103 | 3, 5 and 6 nodes | Not compared | **Failed:** a wiped store was not ready within 60 s. It was still being refilled, on a saturated disk |
| 6104 | 3 nodes on SeaweedFS | 3,835 | **Failed:** a restarted process waited for a dead node. Probably K480, which it revealed: another test's node had deleted all sync records |
| 6201, 6202 | The faults of 6104, repeated | 3,837 | Passed |
| 6300, 6301, 6303 | 3, 5 and 3 nodes, with the simulator | 7,196 | **Failed:** faults began during the simulator's setup. 6303 also had `TokenExpired` |
| 6302 | 6 nodes, with the simulator | Not compared | **Failed:** leaders kept losing their quorum, behind the check's proxy |
| 6401 | 6 nodes, with the simulator | 6,890 | **Failed:** 17,527 unresolved writes on caches of 256 KiB, and `TokenExpired` |
| 6402 | 5 nodes, with the simulator and 32 MiB | 2,545; 23,301 | Passed |
| 1, 2 | CI's pair | 7,879 | Passed. One earlier start of seed 2 found its ports in use |
| 6500 | 3 nodes, with the simulator | 4,496; 36,601 | **Failed:** 31 writes were unresolved after the drain of 90 s, while the backlog was still shrinking |
| 6501 | 5 nodes, with the simulator | 4,683; 38,234 | **Failed:** a replaced store was not ready within 60 s |
| 6502 | 6 nodes in zones | 3,706 | **Failed:** `TokenExpired` |
| 6503 | 3 nodes on SeaweedFS | 3,768 | Passed |
| 6601, 6602 | 5 nodes with the simulator; 6 nodes in zones | 9,783; 23,009 | Passed |

A call refreshes its token at most twice, and the check's tokens last 6 s. So `TokenExpired` was true for those calls of 14 to 18 s. The checker now accepts
it only if two refreshed tokens arrived during the call, and both were requested at least 5 s before its end. No time limit was changed.

A store sends two copies at a time. On the saturated machine it refilled about 5 objects a second, of a permitted 48. That was not investigated further.
