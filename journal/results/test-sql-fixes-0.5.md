# An independent test of the fixes of SQL, device errors, full disks and the feed

It ran a development build of 1441ea70, as separate processes. The generators of queries, COMMITs, schemas and I/O errors each show faults on 0.4.0.

## Finds

| Id | Rank | Effect | Regression |
| --- | --- | --- | --- |
| [K720](../bugs/bug-k720-transient-read-error-counts-as-damage.md) | 2 | Brief read errors discard pinned pages, or refuse a queued write | Yes |
| [K721](../bugs/bug-k721-full-disk-keeps-log-after-purge.md) | 2 | A purge does not restore writes on full disks, and nodes can still exit | No |
| [K722](../bugs/bug-k722-orphan-guard-scans-untyped-child-column.md) | 3 | An offline COMMIT exceeds the CPU limit in its orphan guards | Yes |
| [K723](../bugs/bug-k723-token-of-table-count.md) | 3 | The token of a table's `count(*)` has no rows | No |

## What ran

| Subject | Runs | Result |
| --- | --- | --- |
| Generated queries with joins, windows, compounds, CTEs and LIMIT, against plain SQLite | 5,400 | Equal rows |
| Their tokens, after a returned row was replaced | 742 | All conflict |
| Their watches, after a commit changed the result | 138 | All report it |
| Further token forms: JSON, recursion, FTS4, R*Tree, aggregates | 16 | K723 |
| Offline COMMITs on parent keys beside a new child, against plain SQLite | 353 | 167 list a conflict, 185 are equal. One COMMIT fails, as in 0.4.0 (leads) |
| Feed commits with generated keys, defaults, migrations, UTF-16 and auto-vacuum | 1,038 | All are complete and reproduce the rows |
| Replicas with random failures of write, truncate, fsync and read, and reopenings | 226, with 4,074 writes | None is lost or repeated. One run showed K720 |
| Four syncing threads while the volume is replaced, then 10 writes | 12 | All writes commit |
| Filled disks of 100 to 300 MiB with 1 to 8 shards, equal and unequal | Over 20 | K721. No loss in the 7 runs that compared all acknowledged rows |
| Restarts on filled disks, most with kills during the start | 34, and one of all nodes | All start, and no acknowledged row is lost. Free space was 35 MiB in 14, and 1 to 10 MiB in most others |

Not tested: K489 and K500, INSERT ... SELECT (K492, K496, K497, K499), K498, and K510 to K512. The changes of K492, K496 to K499 and K510 to K512 were read in part.

## Review of the changed tests

The diffs were read, and these tests were not run.

| Test | As strict as before? |
| --- | --- |
| `board-faults.test.js` | Yes. It now also asserts that a newer text commits nothing before "Keep mine" |
| `board.test.js`, `board-support.js` | Yes. A line break in an exact text, and a new option |
| `raft/tests.rs` | Yes. Only a new field |
| `wal/tests.rs` | Yes. The trusted state now keeps the group's other fields, and two tests are added |
| `replication.rs`, `keys.rs`, `insert_sources.rs`, `partial_writes/main.rs` | Yes. Only additions |
| `k325_declared_restore_and_wrong_clock` | Yes. The three correct scenarios keep their assertion. The two that asserted the bug now assert the promise, as an expected failure |
| `k02_fenced_cluster_acknowledges` | Yes, with a caveat. The removed scenario also asserted that the old cluster is fenced. `k02_rebuild_ignores_reachable_owner` asserts that only if the rebuild succeeds, so the check ends with the fix of K614 |
| `k05_older_disk_and_empty_disk` | Yes. The only newly accepted result is that no row is lost |
| `older_disk_after_recover_loses_commit` | Yes. The removed scenario asserted the loss, and `k05_returning_lost_node_loses_commit` asserts the promise |
| `promises/common.py`, `promises/mutations.py` | Stricter: one more mutation and one more self-test |

## Leads

- A remote write that is refused for full disks ends as `OutcomeUnknown` with `may_be_applied` at its timeout. operations.md says `Overloaded`.
- With full disks and one of three machines dead, a purge freed nothing in 33 s. With disks of 300, 100 and 100 MiB, it did not restore writes in 32 s.
- With deferred deletes, free space fell from 35 to 11 MiB during a purge, and writes were then refused.
- An offline `DELETE` of a parent with an untyped key 3 and a TEXT child '3' fails with an I/O error, although plain SQLite accepts it. It does so in 0.4.0 too.
- Each of up to four concurrent syncs has `was_reset` for one reset.
- A widened token conflicts with an unrelated replaced row, as documented, but its message says that the query "returns other rows now".
- K721 on disks above 4 GiB with 24 shards, and a power loss between `rewrite_tail` and the new segment.
