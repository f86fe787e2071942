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

**Cost.** Each applied write copies the map of the view's pages in memory, which has at most 2 MiB of shared pages.

**Tests.** `sync/full_disk_corrupts_next_strict_commit`, and `crates/cli/tests/client/file_faults.rs`. The latter fails each file operation of a write, replay,
sync or resolution: alone, with the next one, and with all later ones. It then compares the handle, a reopened copy and the exported volume with plain SQLite.
