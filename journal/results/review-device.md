# Review of the device against P8 and P9

A reader who had not written the code read the outbox, dependencies, retries, conflict resolution, read tokens, replay, the connection, the conversion of 0.1.0
outboxes, the node's recording and the extension's row changes. Suspicions were tried with 42 small inputs through the command line on a local cluster.
Not read in detail: the staging of values, the journal's storage, and the language bindings.

In the inputs, A is an offline device and B another one. `note` references `job` with ON DELETE CASCADE.

## Found
| | Input | Wrong result | After the fix |
| --- | --- | --- | --- |
| 1 | A deletes job 2 and updates job 1. B adds a note to job 2 and updates job 1. A keeps theirs | B's note was deleted | A second conflict |
| 1b | The same with one `DELETE FROM job` for both rows | B's note is deleted | See below |
| 2 | A's plain INSERT meets `UNIQUE ON CONFLICT REPLACE`, or is an `INSERT … SELECT` of a changed value. A keeps theirs for another row | B's row was replaced, or a value committed that A never saw | A second conflict |
| 3 | A blocked write has a read token or a SELECT on data that B changed | Any resolution dropped that check | A second conflict |
| 4 | B deletes the highest job, and a new job gets its rowid. A keeps mine | The new job was updated | The row is shown as deleted |
| 5 | A write of the conflict also has an FTS insert, a view or a pragma | It could not be resolved | It is resolved |
| 6 | A queues a `strict` insert, and a `checked` note that names its rowid. B's insert gets that rowid | The note was filed under B's job | The note is blocked |
| 7 | A's local run skips a trigger and reads an earlier write, which A then discards | It showed 10 and committed 0 | A conflict |
| 8 | The extension's derived script runs without foreign keys (by reading) | A retry could leave an orphan | Guards were added; not tried here |

Findings 1 to 4 have one cause: a resolution removed expectations, although the conflict had shown only the cells that statements assign directly. Finding 7 is
the same mistake in a partial run.

Finding 1b, and the first two items below, were fixed later: see [conflict-resolution.md](../decisions/conflict-resolution.md#rebasing).

## Left as it is
- Keeping mine for a DELETE also deletes children that existed when the conflict was listed. It also fires triggers again, over columns that were not shown.
- Two copies of a replica that resolve one conflict differently share the retry's id. The second is told that the write committed, with the first one's resolution.
- A write whose requirement was discarded is listed as queued until the next sync, although reads omit it.
- A token does not follow the device's own write unless that write was based on it. The conflict is reported at once.

## Tried without a finding
A token whose value changes and changes back; two saves on one token; the successor of a `script` write; inserts by two copies of a replica; a rolled-back savepoint;
a key update between two edits; generated columns; upserts and REPLACE; a partial run beside another device's commit or after a refusal.

## Changed tests
The differences from 0.1.0 in the tests of the CLI, the replica, the simulator and the stress tool were read. Of `client/rowids.rs`, only the names and three deleted tests were read.

- Tests of provisional rowids were deleted with that mechanism. Two of them also covered a `strict` insert followed by a write in another mode. That case still exists, and is finding 6.
- `refusal_blocks_dependent_writes_until_it_is_forced` and `a_write_based_on_a_changed_read_conflicts_in_every_mode` follow the new rules for columns and own writes. Each still asserts a refusal.
- The test of the limit of 1,024 requirements became one that sends three times as many.
- The others changed only with their interfaces, or became stricter.
