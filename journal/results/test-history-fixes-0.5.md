# An independent test of the fixes of backups, reused names and consumers

It covers K575 to K608, K650, K668 and K671 to K674, on a development build of 6c25d9d6 and on release 0.4.0.

## Finds

Each case failed in at least two runs of its final form, with its controls passing.

| Id | Rank | Bug | Regression |
| --- | --- | --- | --- |
| K750 | 2 | A read token of 0.4.0 that is made offline after a restore changes another row | No |
| K751 | 2 | One idle shard gives every restore point the same future time | Yes |
| K752 | 2 | After `backup restore --at`, the token of a later volume opens the earlier one | No |
| K753 | 2 | The admin token of a volume purges another customer's deleted volume of that name | No |
| K754 | 2 | The token of a fork that was deleted before the upgrade opens its successor | No |
| K755 | 2 | `backup restore --at` includes a later commit after the nodes' clock has moved back | Yes |
| K756 | 1 | The read token of a device's own lost insert changes another row | No |
| K757 | 1 | The read token of a discarded insert changes another device's row | No |

## What held

**Upgrade and rollback.** One run on three machines and three shards, with six phases: all 0.4.0, one upgraded, all upgraded, two rolled back,
all rolled back, and finished. In each, both releases' clients used read tokens, `--at`, forks, deletions, `import --restore`, a consumer, `feed read`,
`changes` and one shared backup target. The consumer had no gap. The backup was then restored, continued by a service and released.

212 of 215 checks succeeded. In two, `backup run` and `backup status --verify` of 0.4.0 refused the states after `finish-upgrade`;
upgrading.md says to upgrade the backup first. The third was the resulting, correct `VolumeRecreated` of a device.

**Load with faults.** One run of 80 s: five volumes on three shards, 7,306 acknowledged commits, some above 1 MiB, and 14 kills or pauses of a machine.
`feed consume --follow -- PROGRAM` and two backup services were killed every 2 to 9 s. All 60 checks held:

- The delivered commits had no gap, included every acknowledged one, and gave each volume's rows. Their times never decreased.
- 20 lookups with `--at` gave exactly the last commit up to that time.
- In two successive restores, each volume equalled one of its snapshots, and a consumer got one `recovery` event for it.
- `feed read` continued at the last shared LSN, with and without the id. It refused the next LSN without an id, and with the old id.
- `--verify` named a deleted object, and the next run copied it again.

**Read tokens.** A current client's token from a lost commit conflicted in 6 of 6 combinations of query and mode.

K577 to K581, K590's rebuild, K586, K596 to K599, K606, K608, K650, K668 and K674 got no trigger of their own here. Their backup and consumer code was
read; the row comparison of K581 and K668 was not. No S3 target and no disk fault was used.

## The changed tests

| Test | As strict as before |
| --- | --- |
| `feed/consume_acknowledges_unread_pipe` | Yes. The two old checks remain, and five more cover the new form |
| `feed/acknowledgement_skips_commits_of_successor`, `end_to_end/feed.rs` | Yes. `-- cat` replaces the old default, with the same assertions |
| `feed/longer_retention_loses_unread_commits` | Stricter: creating the consumer again must keep its retention |
| `recovery/manual_backup_deletes_retained_points` | Yes. The nodes now share the manual clock, which reaches the present before the tested run. So a default of 7 days would still delete the point |
| `recovery/stat_error_hides_files_of_directory_backup` | Stricter: its last loop can no longer be empty |
| `storage/time_lookup_includes_later_commit` | Yes. It only passes `--base` |
| `end_to_end/history.rs`, `end_to_end/topology.rs`, `shard/src/state/tests.rs` | Stricter: added assertions |
| `end_to_end/backup.rs`, `snapshot_times.rs`, `credentials.rs`, `test_history.py`, `sqlite-format/tests/snapshots.rs` | Yes. They gain tests; the last also adapts one call |
| `sequencer.rs`, `replica/forks.rs`, three files of the simulation | Yes. Only signatures change |
| `testing/cases/prepare` | Yes for this release: the earlier commit is now 0.4.0, in place of f98ed60b |
| `testing/promises/history_operator.py` | Slightly weaker, from another fix: it accepts every `OutcomeUnknown` of a `--remote` command, not only a timeout |

## Leads that were not run

- `export --json` prints no `volume_id` (observed). The documented recovery, "export the volume, and read from there", then needs a separate `volume info`.
- `volume restore --to N --base M`, `page commit` and `export --snapshot` take bare LSNs after a recovery or a reuse of the name.
- A name that a restore has lost counts as unused, so its old tokens open the next volume. security.md does not say so.
- A deletion just after `finish-upgrade`, on a leader that has not learned the version, retires no name.
- `last_commit_time_ms` starts at 0 in a fork and after `finish-upgrade`, so the first commit can be dated before its predecessor.
- A backup service of 0.4.0 stops advancing after `finish-upgrade`, and that command does not warn.
