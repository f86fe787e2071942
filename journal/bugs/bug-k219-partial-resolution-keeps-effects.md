# K219: `theirs` on an offline COMMIT commits the effects of the omitted row

Status: partly fixed. Triggers that update rows run again ([extension-read-ranges.md](../decisions/extension-read-ranges.md)). With other triggers, `theirs` is still refused if it would keep the effects of a column that it omits, or if the events do not attribute those.

## Found by
A model tester of the clients.

## Symptom
The job stayed, but its notes were deleted. A trigger's stock change committed without its cause, and a changed key
duplicated its row.

## Cause
A derived script stores the effects of triggers and cascades as independent statements.

## Fix
The script is marked if a trigger or cascade may have run, or a row was replaced or given another key. A resolution of a
marked script keeps all of its changes or none. One from 0.2.0 counts as marked unless it has a single row.

## Cost
For such a COMMIT, `theirs` and values are refused, and the application discards it or keeps its own rows.

## Tests
`extension/extension_keep_theirs_commits_side_effects`, and `test_rows_of_a_cascade_are_kept_or_discarded_together`.

## Follow-up
The DELETE of a reused rowid (K73) is listed as a side effect, so `theirs` discarded the whole COMMIT without an error.
That regression is now refused too. The mark was also missing for a view's trigger, for an INSERT trigger of REPLACE,
and for a row that REPLACE deleted without inserting a key. The cases are
`extension/keep_theirs_drops_commit_with_reused_rowid` and `keep_theirs_commits_unmarked_side_effects`.

## Second fix
The order of the hook's events shows which rows a trigger or cascade connects. Each statement of the script now has its role
and group in a comment. `theirs` omits a group if it omits all of its causes, and keeps the other groups.

That does not cover a row of which `theirs` keeps one column and omits another: the trigger would have to run again, and
SQLite cannot run triggers for one statement of a script only. Nor does it cover a replaced row, a BEFORE trigger of a statement
with several rows, or effects in a WITHOUT ROWID table. The tests are `extension/k219_keep_theirs_is_refused_with_trigger` and
`test_commit_reads.py`. `extension/k219_keep_theirs_of_one_column_is_refused` shows what remains.

## Third fix
`rebase/column_effects.rs` finds the columns that no trigger, key or generated column uses. `theirs` and values now apply to those, and
keep the effects. A value can also be supplied for a total that a trigger maintains. `mine` stores that total as listed, without the other
device's part. The test is `extension/resolution_of_one_column_keeps_trigger_effects`.

The trigger of the known case now reads the omitted column. That needs a new run of the trigger, and the script lacks the original
statements and their order.
