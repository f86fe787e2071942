# K113: an added column of the same name hides a changed read

Status: fixed

Found by a model tester of `checked` and `script` writes. A write based on a changed join committed.

**Cause.** Result columns were matched by name alone.

**Fix.** They are matched by name and table. A column that is still ambiguous, as in an older token, conflicts.

**Cost.** Two bytes for each column of a result from several tables.

**Tests.** `writes/added_column_hides_changed_read`.
