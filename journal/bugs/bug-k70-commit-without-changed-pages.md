# K70: the extension acknowledges a stale COMMIT that changes no page

Status: fixed. If the assigned row is not known, `mine` is refused and a supplied value commits: [extension-read-ranges.md](../decisions/extension-read-ranges.md). The rest of this file describes release 0.3.0.

## Found by
A model tester of the connectors.

## Symptom
An UPDATE to the value that the stale snapshot had reported one row and committed. Nothing was sent, and the servers
kept the other device's value.

## Cause
SQLite writes no page for equal bytes, and the VFS took a transaction without pages for a read.

## Fix
A transaction that ran a write statement commits as a `strict` write without pages. That alone only reports the refusal:
`mine` would then apply nothing. So the extension sets `sqlite3_update_hook`, reads the assigned columns from the
running statement, and stores those assignments with the COMMIT.

The hook's argument is null, because some wrappers dereference the previous argument when they set their own hook. Each
connection therefore has its own function.

## Cost
Such a write takes a round trip and an LSN. SQLite reports no rows of WITHOUT ROWID tables, and an attached volume or a
connection with its own hook has none. There the COMMIT is refused and listed, but its resolution omits an assignment of
the current value. An assignment that was rolled back to a savepoint is listed as one of the current value.

## Tests
`extension/extension_acknowledges_stale_commit_without_changed_pages`, and `test_recovery_checks.py` of the extension.

## Second fix
The first fix had a regression: the hook reports no rollback, so `mine` reverted another device's change of a row whose
UPDATE had been rolled back. A row that a trigger updated in the same table also got its statement's assignments.

The extension now also sets `sqlite3_trace_v2`, which shows each statement, savepoint and failure. One rule decides: an
unchanged value counts as assigned only if a surviving statement has as many events as `sqlite3_changes` says, or if it
supplied exactly that value. Otherwise it counts as read (K12), so it is listed and never overwritten.

For WITHOUT ROWID tables, attached volumes and an application's own update hook, the statements run again on the base,
and that recording supplies the events. The stored values still come from the pages.

The replay does not reach every case. It cannot run an application's function, or a key that better-sqlite3 truncates and
no changed row has, and it lacks the statements once the application sets its own trace. Storing the SQL in place of the
rows has the same limits, and could not be renumbered.

It costs a copy of each statement of a write transaction, and one more run of those that need the replay. The tests are
`extension/k70_*`, `extension/k73_*` and `test_commit_reads.py`. `extension/k70_unconfirmed_assignment_is_omitted` shows what remains.

A model tester found two rollbacks that the log missed: after a RELEASE that a deferred foreign key failed, and of a BEFORE
trigger's REPLACE. The case is `extension/rolled_back_change_reverts_concurrent_change`.

## Third fix
If the replay fails, it runs again with `SET column = column` in each UPDATE whose columns no key, trigger or other clause uses.
That needs none of the functions in the values, so `extension/k70_unconfirmed_assignment_is_omitted` passes. A function in a WHERE
clause or an INSERT remains, because calling it again would repeat its side effects: `extension/k70_own_function_selects_row`.

## Why the rest stays
Two rows of a WITHOUT ROWID table have the status 'open', and `UPDATE job SET status = 'open' WHERE choose(id)` matches one. Whichever it is,
the pages, the trace and the counters are equal, and there is no update event. A second call of `choose` may answer differently. So assigning
either row can overwrite a value that the COMMIT never assigned. The preupdate hook would tell, but is optional and not among an extension's functions.
