# An independent test of the core of 0.4.0

This model-run test used the unchanged programs of release 0.4.0 on one overloaded machine. It found no lost commit, and no wrong read
within the fault model of P1.

| Bug | Rank | Effect |
| --- | --- | --- |
| [K650](../bugs/bug-k650-export-mixes-histories.md) | 2 | An export mixes two histories after the nodes restart from older disks |
| [K651](../bugs/bug-k651-large-commit-on-slow-links.md) | 2 | On slow links between nodes, a commit of 4 MB never commits, and deposes every leader |
| [K652](../bugs/bug-k652-applied-fork-reports-missing-volume.md) | 3 | A fork that was created is reported as `VolumeNotFound` |
| [K653](../bugs/bug-k653-recover-between-learner-changes.md) | 2 | `cluster recover` fails if a voter is lost while a replica moves |

## Recorded histories

Six runs on three to six machines, one with zones, used an earlier test's clients and checker with new faults. The checker replays the
change feed in plain SQLite. Links between servers had a round trip of 10 to 80 ms throughout.

| Recorded | Count |
| --- | --- |
| Commits; syncs and linearizable reads | 22,466; 11,506 |
| Fault episodes on the servers; kills of clients | 118; 563 |
| Power losses of nodes and of stores, which drop unsynced file writes | 347 and 297 |
| Episodes that cut the power within 0.3 s of a step of a demotion, promotion or move | 60 |
| Disks that returned empty, as an older copy, or corrupt | 21, 15 and 11 |
| Episodes with one-way delays of up to 2 s, and rates down to 50 KB/s | 14 |

Other faults were store drains, `cluster recover`, stopped and killed SQL workers, exhausted file descriptors, refused threads and
processes, and 120 writers on one server core.

The record was checked against B1 to B5, P1.1, P1.2, P2.1, P2.2, P3.1, P4.1, P5.1, P6.1, P7.1, P8.1, P9.1, P10.2, P10.3, P11.1, Z2,
FK4, FD1, FD2, FD6, H1 to H4, W8, W18, W20, L1 and L3. These held. The checker's other reports were:

- In three runs, one device with a timeout of 500 ms completed no sync in the last 100 s. The two writes of one such device stayed in its outbox.
- The run with zones halted after a power loss, since no connection through the test's proxy completed. Behind a plain forwarder, a copy of its
  disks became ready, and each volume's head was at or above every LSN in the record. That run has no final export.

## Pages, summaries and names against a model

Six generated runs compared bytes and change summaries with a model: B3, P3.1 to P3.3, P10.2, FK1, FK2, FK4 and FK7.
They used pages of 512 bytes to 64 KiB, volumes of up to 140,000 pages, forks of forks, truncations, staged commits, collection and purges.

| Operation | Count |
| --- | --- |
| Commits of raw pages; SQL transactions; restores; forks | 6,058; 1,157; 1,123; 1,247 |
| Change summaries; exports | 5,494; 4,854 |
| Kills, pauses, and empty, older or corrupt disks of a whole machine | 48 |
| S3 requests that were refused, applied without a success reply, applied up to 15 s late, delayed or truncated | 1,450 |

The reference for a SQL commit is its first export and summary, and that summary must include each page that differs. All checks held, except K652.
Page indexes up to 2^32 - 3 also gave exact reads and summaries.

## Earlier leads

| Lead | Result |
| --- | --- |
| An export across a reversion of all disks | K650 |
| Slow links between servers | K651. If only the leader's links are slow, the next leader commits. A node with a round trip of 300 ms was promoted in 4 s, at 240 commits/s |
| Membership changes during a power loss | K653, and no loss |
| Random faults on S3 | No violation |
| A store does not fsync its deletes | Three objects that returned on one store were deleted again in 0.4 s. A return on all stores was not tried |
| An unreadable `set-id` or `membership` | With corrupt files on one store or all three, the cluster served its rows, and a removed store stayed removed |
| A removed store on an empty disk is ready | Confirmed. It holds no object, and nothing was lost |
| Workers that wait for storage block long writes on cached pages | Not reproduced with 48 waiting queries on four volumes |
| A thread limit on a server | Three tasks panicked at `crates/layers/src/cache/mod.rs:510`. No process exited, and no answer was wrong |
| Admission counts failures as service (hazard 7) | No wrong answer beside 2,588 `Overloaded` and 12,491 `Unavailable` writes. The admitted rate was not measured |
| A stopped inline worker (hazard 8) | No wrong answer. The stall was not measured |
| A device with a short timeout completes no sync | Seen three times, with a timeout of 500 ms, which equals the interval of progress frames. The cause was not examined |
| A rebuild drops an acknowledged write; a worker's crash is a final refusal | These are K531 and K625, and were not repeated |

## Leads left

- Not tried, since they suspect a halt or concern only a client: hazard 10; a force whose checkpoint is deleted; a move to a node that accepts no
  connection; two contents under one resumption claim; SIGTERM beside a stalled voter; a failed fsync of a replica's `pages`; the other leads on devices and memory.
- Not tried: a power loss during a rebuild or a key rotation, the loss of unsynced directory entries, and `read` or `submit` tokens in a history.
- Once, `cluster recover` failed after 35 s while the lost machine's store was the only one down. Its message asks for all stores but one.
  By reading, it waits for the stores' `dead_timeout` of 45 s, which exceeds the command's default timeout.
- K653 may have a longer window if the new learner is a member but has received nothing.
- Of two concurrent `volume undelete` commands, one gets `InvalidArgument` (31 times).
- A restore that grows a volume by 2^32 sparse pages had not ended after 20 s, when its snapshot expired. By reading, it stages each zero page.
- By reading, a flush of 128 MiB on a slow link to the stores exceeds their request timeout of 60 s.
