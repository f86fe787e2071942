# K73: a recovered offline COMMIT merges rows, or skips new triggers and foreign keys

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
A job that was inserted after the last one was deleted got that job's new status and notes. A note committed under a job
that had reused its parent's rowid. A trigger or foreign key from a later migration was skipped, which left a wrong FTS5
index and an orphan.

## Cause
The script was derived from pages alone, where DELETE plus INSERT is an UPDATE. It ran without triggers and foreign
keys, which also turned off the check of parents, and its guards came from the old schema.

## Fix
The update hook (see K70) shows a reused rowid, which becomes a DELETE and an INSERT with a query of its children.
REPLACE assigns every column. Without events, `sqlite3_total_changes` shows whether a row may have changed twice, and
the whole row is then read. Parents are checked whether or not foreign keys are on (K62).

A COMMIT on tables without triggers runs with triggers. Any other has a guard against a new one. One more guard checks
the foreign keys that were added since.

## Cost
A COMMIT on a table that had a trigger, and has got another or a changed one for its kind of change, can only be
discarded. SQLite cannot run some triggers and skip others. A script of the causes alone could run all triggers, but it cannot be shown to equal
every COMMIT. That was not tried. `extension/k73_new_trigger_leaves_only_discard` is expected to fail.

## Tests
`extension/extension_merges_deleted_and_inserted_row`, `extension_attaches_child_to_replaced_parent`,
`extension_recovery_skips_new_triggers_and_foreign_keys`, and `test_recovery_checks.py` of the extension.

## Follow-up
The first fix had a regression. A DELETE that failed or was rolled back left its event, so `mine` deleted the row and
inserted its old values. A rowid now counts as reused only after an INSERT, or after a DELETE and an assignment of the
key. The case is
`extension/rolled_back_statement_is_recovered_as_write`.

The events of a rolled-back write of a virtual table also failed an offline COMMIT. They are now ignored.

A rolled-back UPDATE, REPLACE, or pair of DELETE and INSERT still counted as a write. The second fix of K70 removes
their events. The case is `extension/k73_rolled_back_update_reverts_concurrent_change`.
