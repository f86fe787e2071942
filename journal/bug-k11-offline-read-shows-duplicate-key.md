# K11: an offline read shows a duplicate key

Status: partly fixed. The duplicate still shows if its twin is beyond 256 resident or 4,096 missing pages of the table or was read only through another index, or if the key is that of a partial or expression index or a WITHOUT ROWID table. An orphan still shows. "Fix" proves that no complete fix exists; one attempt at the page limit was not kept.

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
Without the limit, `known/k11_duplicate_in_large_table` passes. But the CPU time of an offline insert rises from 1.1 to 11 ms with 2,000 resident
pages, and from 1.2 to 87 ms with 20,000 (development build, 20 inserts each). By reading, queued rows add to that cost, against R15. It was
not kept, and the tests of R15 were not run on it.

## Tests
In `testing/cases/`: `known/k11_offline_read_violates_constraints`, `writes/offline_duplicate_of_resident_row`. `known/k11_duplicate_in_large_table` is expected to fail.

The search first took two NULLs for duplicates, as a model tester found: `writes/offline_null_key_is_refused_as_duplicate`.
