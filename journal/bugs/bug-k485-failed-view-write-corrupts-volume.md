# K485: a full disk on one device corrupts the volume on the servers

Status: fixed

An independent test of the device found it by injecting `ENOSPC` at random. A `checked` write that changed more than 2 MiB of pages failed with `Io`.
Later reads failed with `Corrupt`. The next `strict` INSERT committed the failed write's freelist, and overwrote pages in use.

**Cause.** `apply_pages` wrote the changed pages into the view one by one, and assigned a new version last. A failed write of the file `view` left some
of them under the old version. The caller ignored the error, and listed the write's accesses on that view. A pooled connection so cached page 0 of the
failed write under the version of the snapshot. One failed write of `view` was enough, even if the transaction was then queued.

**Fix.** The pages are written to a copy of the replayed pages. The copy, the version and the progress are assigned together after the last write.
Assigning the new version first was rejected: the half-changed view would still serve the list of accesses and the token's successor.

**The same mistake elsewhere.** Every discarded result in `crates/replica` and `crates/client` was read. These now return their error:

| Function | What the discarded error caused |
| --- | --- |
| `record_shown_run`, `record_entry` | A read showed the rows of a `script` write whose list of shown rows was not stored |
| `rebase_queued_token`, `store_successor` | A write on a read token conflicted with the device's own earlier write |
| `find_definition` | A write skipped the check for replaced built-in functions |
| `complete_time_zones`, `repair_earlier_conversion` | A write of release 0.1.0 was sent without its conversion |

`is_result_of_force` now assumes that an unreadable script has a token. The other discarded errors concern caches, or the reclaiming of space.
`list_outbox` cannot fail, so it still omits a script that it cannot read.

**Cost.** Each applied write copies the map of the view's pages in memory, which has at most 2 MiB of shared pages. These CPU times compare 0.4.0 with a build
that also has the fixes of K500 and K541. They are medians and ranges of 7 alternating runs of dev builds, through Python, on an overloaded machine.

| Call | Before, in µs | After, in µs |
| --- | --- | --- |
| A resident read of one row | 19.4 (18.1 to 28.5) | 18.2 (17.7 to 31.8) |
| A queued UPDATE of one row, mean of 1,000 | 215 (188 to 282) | 229 (192 to 305) |

**Tests.** `sync/full_disk_corrupts_next_strict_commit`, and `crates/cli/tests/client/file_faults.rs`. The latter fails each file operation of a write, replay,
sync or resolution: alone, with the next one, and with all later ones. It then compares the handle, a reopened copy and the exported volume with plain SQLite.
Its first version passed without the fix. Its large write alternated between an INSERT and a DELETE, and the commit that followed allocated no page. It now repeats
each of those writes, and varies the length of every value. With the in-place write restored, it fails with `Corrupt`.
