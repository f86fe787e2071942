# K74: a write commits while Django raises, or RETURNING gives no rows

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
Offline `create()` raised TypeError and was queued. In `script` mode, `save()` committed and then raised IntegrityError.
`RETURNING` gave no rows for a write that changed some.

## Cause
`Connection` returned no rows and no row count for a write that had not run on the device, or whose reply was lost.

## Fix
Offline, an autocommit statement whose result is needed fails with `NotResident` instead of being queued without a run.
Online, its row count comes from the server. Rows that are still unknown are marked `is_truncated`, and fetching them
raises.

## Cost
The DB-API no longer queues an autocommit write without its pages. The manual always reserved that for `Replica`.

## Tests
`python/django_call_raises_but_commits`, `python/dbapi_returning_gives_no_rows_for_applied_write`, and
`test_write_results.py`.
