# K219: `theirs` on an offline COMMIT commits the effects of the omitted row

Status: partly fixed. Nothing is lost, but keeping theirs takes a discard, which also drops the COMMIT's other changes.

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
`clients/extension_keep_theirs_commits_side_effects`, and `test_rows_of_a_cascade_are_kept_or_discarded_together`.

## Follow-up
The DELETE of a reused rowid (K73) is listed as a side effect, so `theirs` discarded the whole COMMIT without an error.
That regression is now refused too. The mark was also missing for a view's trigger, for an INSERT trigger of REPLACE,
and for a row that REPLACE deleted without inserting a key. The cases are
`extension/keep_theirs_drops_commit_with_reused_rowid` and `keep_theirs_commits_unmarked_side_effects`.
