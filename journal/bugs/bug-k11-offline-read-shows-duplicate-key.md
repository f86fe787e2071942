# K11: an offline read shows a duplicate key

Status: fixed (`assumed-keys.md`). An orphan, and a read without the key, are no wrong answers: see the proofs. The sections before them describe 0.3.0.

## Found by
A model tester of the known issues.

## Symptom
An offline read shows a duplicate unique key or an orphan row.

## Cause
A UNIQUE check that needs a missing page is assumed to hold.

## Fix
If the index page is missing, a queued INSERT or UPDATE searches the resident rows of its table, and fails as SQLite would.

A complete fix does not exist. Two volumes can agree in every resident page and differ in whether the key or the parent exists, so a
device that hides the row in one of them hides every such insert (L3).

## Cost
A queued write visits up to 256 more pages; 16 missing ones count as one. Without that limit, its cost would grow with the table and with the outbox (R15).

## Attempt
Without the limit, `reads/k11_duplicate_in_large_table` passes. But the CPU time of an offline insert rises from 1.1 to 11 ms with 2,000 resident
pages, and from 1.2 to 87 ms with 20,000 (development build, 20 inserts each). By reading, queued rows add to that cost, against R15. It was
not kept, and the tests of R15 were not run on it.

## Tests
In `testing/cases/`: `reads/k11_offline_read_violates_constraints`, `reads/offline_duplicate_of_resident_row`.

The search first took two NULLs for duplicates, as a model tester found: `reads/offline_null_key_is_refused_as_duplicate`.

## Proof that an orphan is no wrong answer
Let a device queue the insert of a child, and let the parent's leaf be missing. Take two volumes that differ only in that leaf: one has the
parent, and one has another rowid in its place. The device has the same pages of both, so its read has the same result for both.

On the first volume the write is valid, and L3 requires a pinned query to show the child. So the read shows it on the second volume too.
No device can keep L3 and hide the orphan.

L1 promises the snapshot plus the queued writes, and the read returns exactly that. It does not promise that a queued write will commit.
No read contradicts the assumption: a query that finds the parent absent must read the missing page, and gets `NotResident` offline.
The exception is a query that reads the parent's keys from another b-tree; its result is still the snapshot plus the queued writes.
No orphan commits, because the server runs the check (L5). Until then, `assumed_write_count` tells the application that a check is open.

`reads/k11_offline_read_violates_constraints` asserts the shown row, the count and the refusal.

## Proof that a read without the key is no wrong answer
Let a device queue a row with the unique key `k`, whose index leaf is missing. Let another row `r` of the volume V have that key. A query
selects `r`, but reads only b-trees that lack a column of the key. `SELECT count(*)` is an example. It counts both rows.

Let the volume W equal V, except that this column of `r` has an unused value of the same length. The b-trees that the query reads are equal
in V and W. So a device that holds only the query's pages has the same pages of both, and the same result for both.

On W the write is valid, and the query must show the queued row (P9). An insert with a random UUID, followed by a pinned `count(*)`, is
that case: a pin keeps the table rows of only 4,096 rows. So no device can both refuse the query on V and answer it on W.

The result on V is the snapshot's rows plus the queued row, which is what P9 promises. It is also exactly the result on W, where every
constraint holds, so it shows no violation. It differs from an offline read on W in nothing: there too, another device can commit `k` first, and
the counted row is then refused. `assumed_write_count` reports the open check, and the server runs it.

A device with more pages could notice the duplicate. That would report the refusal earlier. It would not make the same result, for the same
snapshot, write and query, a wrong one.

The proof does not cover a query that reads every column of the key of `r`, from one b-tree or from several. That query fails with `NotResident`.
`reads/k11_key_is_split_between_indexes` asserts both halves on V and W.
