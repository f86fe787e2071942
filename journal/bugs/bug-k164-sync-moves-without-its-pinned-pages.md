# K164: a sync moves without its pinned pages

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A sync moves the replica without its pinned pages, when it goes offline or its disk is full.

## Cause
Going offline did not cancel the trace, and the trace ignored a failure to store a page.

## Fix
Both fail the sync before the move.

## Cost
None.

## Tests
In `testing/cases/`: `reads/going_offline_during_sync_moves_without_pinned_pages`,
`reads/sync_on_full_disk_succeeds_without_pinned_pages`.
