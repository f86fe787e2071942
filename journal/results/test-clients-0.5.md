# Test of the clients and connectors

An independent, model-run test of release 0.4.0, on its unchanged programs and a cluster of three nodes on loopback.
It covered the Rust and Kotlin interfaces, storage errors in Chromium, and conflicts in the SQLite extension and in Node.js.
The Rust programs and the mobile library were built with the dev profile, and Kotlin ran on a Linux JVM.
Swift's source was generated but not compiled, since no compiler was available.

## Bugs

| Id | Rank | Bug | Case |
| --- | --- | --- | --- |
| K660 | 1 | `runTransaction` on a connection that threads share returns with half or none of its rows committed | `mobile/shared_connection_loses_transactions` |
| K661 | 2 | `run_transaction` commits the rest of a transaction after a caught `RAISE(ROLLBACK)` | `python/run_transaction_commits_rest_after_rollback` |
| K662 | 2 | After the site data is cleared, an open tab confirms queued writes and loses them | `browser/queued_write_is_lost_after_cleared_site_data` |
| K663 | 2 | The cache takes a browser's whole quota, and then syncs and writes fail | `browser/cache_fills_quota_and_stops_replica` |
| K664 | 2 | After `runTransaction`, closing a Kotlin connection neither rolls back nor frees the directory | `mobile/run_transaction_keeps_connection_open` |
| K665 | 2 | `last_insert_rowid()` is 0 in the call after an insert, and that 0 is committed | `browser/last_insert_rowid_of_earlier_call_is_zero` |
| K666 | 2 | A JavaScript transaction commits although an unawaited statement has failed | `browser/transaction_commits_despite_unawaited_failure` |
| K667 | 2 | A queued write that returns over 1 MiB can never commit | `sandbox/queued_write_with_large_returning_never_commits` |
| K668 | 2 | A Latin-1 byte in a schema makes every commit of the feed `malformed` | `feed/latin1_schema_text_hides_all_rows` |

Each showed in at least two runs, and each case has a control that passes. The cases in `mobile/` need `.ci/run mobile` first.

## What held

| Test | Size | Checked |
| --- | --- | --- |
| Rust, Kotlin, Node.js with Kysely, and the extension on eight contended rows, with timeouts of 1.5 s | One run of 120 s with 21 faults: 4 kills of a node, 8 of all nodes, 4 pauses, 2 cut links and 3 periods of lost replies. 4,535 writes and 820 reads after a sync | Each of 3,076 acknowledged writes is there once, none of 1,324 failed ones, and each of 135 queued ones at most once. No increment is lost. Reads are consistent, include earlier commits and never go back |
| Generated conflicts in the extension | 885 histories, 604 with listed rows | See below |
| The same in Node.js, with transactions and retried writes | 508 histories, 321 with listed rows | See below |
| Chromium with a changing quota, reloads and offline periods | 39 histories of 70 steps; 461 writes failed with `Io` | A confirmed write commits once and whole. A failed one is never shown or committed. `integrity_check` passes |
| The same with the origin's files on a full file system | 14 histories of 70 steps; 103 writes failed with `Io` | The same |
| Two tabs with concurrent writes, held requests, reloads and a full file system | 31 histories of 50 steps; 687 writes, of which 226 failed with `Io` | The same on the final rows, and no call hangs |

A conflict history has up to seven offline transactions and up to five concurrent writes. It uses taken rowids, cascades, totals by trigger, upserts and savepoints.
It resolves with "mine", "theirs" or by row, in some histories after a further commit. The checker requires that no unlisted value is lost,
that no value reaches another row, that children keep their parents, and that totals are right. It checks the offline device's values only
in histories without a discard, which 281 had. With a force in place of each resolution and no listing, it failed in 12 of 28 histories.
One history of the extension did not end: "mine" for a child of a deleted row repeats, which is K533.

Single checks also held:

- Rust: a caught rollback, a panic in a closure, `OR FAIL`, nested BEGIN, a read transaction across a sync, repeated ids, 50 dropped `PendingWrite`s, and going offline within a transaction.
- Kotlin: NaN, extreme integers, NUL and invalid text in all modes; a `Throwable` that is no exception; `PerRow`; `userVersion` on connections; pragmas across a rerun.
- Node.js: about 3,000 random reals; conflicts with big integers, blobs, invalid text and columns named `hex`, `real` and `script`; an edit's reads through `execute` and `queue`.

## Earlier leads

| Lead | Result |
| --- | --- |
| A transaction commits although an unawaited statement has failed | K666 |
| `last_insert_rowid()` is 0 in the next call | K665 |
| An offline `RETURNING` above 1 MiB | K667 |
| A Latin-1 byte in a CREATE statement | K668 |
| A read that `isQuery` misses | In Node.js it has the right rows, and an edit keeps its token. Not run in a browser |
| Watches across a restore | After an import of an earlier export, a watch in Python and Node.js and a subscription in Node.js report `VolumeRecreated` before the older rows. Not run with `backup restore` |
| The sweeper consumes `VolumeRecreated` | Seen once, without a control: a dead worker's successor reads the restored rows without an error, and the queued write is listed as `unknown`. The successor itself had seen no lost commit. Like K566 |
| `Replica.delete` beside another thread's write | Held in 60 races: the write fails, or the deletion fails and the outbox keeps the write |
| A damaged first slot | Confirmed, without a case: each `connect` under that root fails with `Corrupt`, and takes no other slot |
| Sequential tables under an ORM | Held with Kysely. A `checked` transaction returns the placeholder and refuses a child with it, as documented |
| K504 with Django | Confirmed: the write is never applied, and five later writes report nothing |
| A repeated `volume restore --at` | Confirmed: it undoes a commit made since the first, and `--transaction-id` needs `--base`. Like K593 |
| "mine" repeats for a deferred foreign key | Confirmed. The row is listed as `failed`, as in K533 |
| A column named `"*"` | No conflict for `checked` updates of different columns. Not run in the extension |
| A JSON integer above 2^64 | Becomes a real, as in SQLite's own parser. One from 2^63 is refused (K644) |

## Leads left

- Seen once: `setOffline(true)` does not end a Kotlin write that waits for another connection's transaction. It ends at its timeout (M2).
- Seen once: in Node.js, `queue` with the id of a write that the outbox lists as refused resolves as `queued` (C3).
- Not run: Swift; K548 and ORMs in a browser; frozen tabs; six watches behind an HTTP/1.1 proxy; a watch above 512 MiB; thread exhaustion in Node.js.
- Not run: Alembic; consumers across `cluster rebuild` and `cluster force`; the old replica of a purged volume; the difference between an offline and an online `list_conflicts`.
- Not run: partitions between nodes, token expiry under load, raw pages, and K663 on a native replica's full disk.
