# The change feed

## Problem

Users feed row changes to an ERP or a warehouse. With triggers, the installation refused 20 of 20 queued writes, and the consumer silently
missed a restore. A `strict` commit sends only pages, so no writer has the old and new values of every commit.

## Who finds the rows

| Option | Verdict |
| --- | --- |
| Each writer sends them, and the log stores them | Every commit pays, also without a consumer. Restores and imports have no such writer. Not built |
| The consumer fetches the pages | A leaf does not name its table, so it needs a round trip for each level. Not built |
| SQL on both snapshots, in the sandbox | Gives column names for free. But a commit without keys needs a scan of every table, and the sandbox lacks the application's collations. Not built |
| **The node compares b-trees when the feed is read** | Chosen. A commit does nothing, and nothing is stored but a position |

`diff.rs` could not be used: it prunes by the pages that SQLite has read, which only the writer knows. `snapshots.rs` descends to the rowids of
the commit's key list. Without a list it reads the interior pages of each table, and the leaves that differ.

That misses one case. SQLite overwrites a value of the same size in place, so only an overflow page may change. The comparison therefore
looks for a changed page that is no b-tree page in either snapshot, and that it has not read. Only then does it read all leaves.

Keys of a WITHOUT ROWID table are listed too, but descending to one needs its collations. Such a table is compared whole, which reads its
interior pages. The guess was 1% of the table. But those pages hold rows too: with 500,000 rows of 300 bytes, beside a full-text index of
200,000 rows, a commit took 19 ms on a loaded machine.

The next step is a descent under the guess that keys sort as BINARY, which finding the row confirms. The list has a key's columns in the
order of the table, not of the key, so a match can be another row. If each of n listed keys gives another changed row, none is missed.

The first version trusted the key list for every table. The checker failed at once: the executor lists a full-text table under its own name, and
omits most shadow tables. Those are now compared whole at each commit.

## Column names

The node's process runs no SQL, and a parser of CREATE TABLE would be a second one. So the node sends stored records with the table's definition,
and the client lets SQLite parse that. It also gets the defaults of added columns from SQLite, by reading a record of one field.

The schema is cached by the hash of its pages. The schema cookie would be cheaper, but a restore or a fork uses one value for two schemas.

## Consumers

A position exists only while a volume has unread commits. The commit creates it, so no expired snapshot can become retained, and creating a
consumer visits no volume. A read asks each shard for the commits after the acknowledged positions. So a node keeps nothing for a reader,
and a failover needs no code.

A stream for each shard would have less lag than a poll every 250 ms. It would need a position on each node and flow control, for a
target of 2 s. Not built.

The node that a consumer contacts holds the replies of up to 32 shards. So a reply omits a commit above 1 MiB, and the client asks for that one by itself.

## One volume never stops the others

Release 0.4.0 failed the whole read for one expired or damaged volume, and for one shard without a leader.

| Option | Verdict |
| --- | --- |
| A list of errors in the batch | An older client would skip it, and silently miss a volume. It needs a flag in the request. Not built |
| An incomplete commit at the head of an expired volume | It replaces the promised `SnapshotExpired`, and does not fit a transient error. Not built |
| **The reply has the batches, and then the error** | Chosen. No message changes, and an older client fails as before. `Unavailable` still makes the client try another node |

`read_commits` has one result. If it failed only without other commits, a busy cluster would never report the error. So calls alternate, and the
first call of a process returns the commits. A service that exits at the error still advances with each restart.

An acknowledgement goes to every shard, because a volume id does not name its shard. Each shard replies how many positions are its own, and the
contacted node answers once the sum is complete. Shard ids in the request would have changed `FeedOperation`, which is a stored format.

A shard stops a batch after 0.5 s, and cancels a comparison after 1 s. That commit is sent like one above 1 MiB, and the client requests it on a thread.
The first version had one such thread. A volume whose objects answered 503 held it for two minutes, so there are four.
The shard does not know of that request, so each batch repeats 1 s of the comparison until the commit is acknowledged.

## Cost

`benchmarks/feed.py` alternates windows of 12 s without and with `feed consume --follow`, at 3,000 `checked` commits/s on 6,000 volumes. Release builds
ran on a 32-core machine with a load average of 60 to 120, so the lags include waits for a processor. No quiet machine was measured.

| Consumer | Server CPU per commit, without; with | Added | Lag p99 |
| --- | --- | --- | --- |
| Sleeps 250 ms after each batch | 1.39; 1.69, 1.45; 1.62, 1.37; 1.45 ms | 21%, 12%, 6% | 2.5, 1.0, 0.9 s |
| **Starts a read every 250 ms** | 1.38; 1.48, 1.49; 1.52, 1.42; 1.59 ms | 7%, 2%, 12% | 1.1, 1.3, 0.6 s |

The windows vary more than the two rows do, so the gain of that change is not shown. The first window of the first row missed the target of 2 s.
Without a consumer, a commit tests whether one map is empty.

## What is left

- A commit above 64 MiB has no rows. Streaming them would lift that, but the interface is one value for each commit.
- The deletion of a volume is no event, since it has no LSN to acknowledge.

## Tests

- `crates/sqlite-format/tests/snapshots.rs` compares generated changes with SQLite's queries, and damages pages.
- `crates/cli/tests/end_to_end/feed.rs` builds a plain SQLite copy from the feed alone, and compares it with every snapshot. It runs the generated
  applications while nodes are killed, with a retention of 1 s and constant collection.
- `feed/failing_volume_does_not_stop_others`, `feed/leaderless_shard_does_not_stop_others` and `feed/slow_commit_does_not_stop_others`.
- `extension/feed_lists_extension_commits`.
