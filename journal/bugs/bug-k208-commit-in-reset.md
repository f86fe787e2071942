# K208: a stale write with RETURNING vanishes without an error

Status: fixed

## Found by
A model tester of the clients.

## Symptom
`get()` of better-sqlite3 returned the new id. Nothing was committed, queued or reported.

## Cause
SQLite commits such a statement in `sqlite3_reset`, whose result the hosts ignore. The extension removed the refusal as
reported.

## Fix
The statement syncs before it takes the write lock, so its first step finds any earlier commit, and SQLite's busy
handler repeats it. If the commit still fails outside `sqlite3_step`, the write stays in the outbox, with its rows or
else its SQL.

Keeping every such refusal would apply it twice where the host did report it. `sqlite3_data_count` cannot tell a step
from a reset in newer versions. A nested statement can, because `sqlite3_expanded_sql` marks it.

## Cost
One more round trip for a write with RETURNING outside BEGIN.

## Tests
`extension/stale_returning_write_vanishes_without_error`, and `test_unreported_commits.py`.

## Follow-up
The first fix kept only one statement's SQL if the commit failed before it was queued. That lost a blob write and any
second statement, and rounded REAL parameters. The row changes are now kept. The case is
`extension/unreported_commit_is_not_kept_whole`.

The SQL is still used if the token has only `submit` access or the rows cannot be queued, as for a virtual table. It now has
every statement, from the trace (see K70). `sqlite3_expanded_sql` rounds a REAL, and in better-sqlite3 truncates a text to
32 bytes, so each such parameter is restored from the changed records. A truncated one that no record has is left without a
value, so that the write cannot be forced. A REAL that no record has stays rounded. A blob write whose rows cannot be derived
is listed as refused, without its bytes. The cases are `extension/k208_unreported_commit_rounds_real` and
`extension/unreported_blob_write_vanishes`.
