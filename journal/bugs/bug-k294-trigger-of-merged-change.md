# K294: the triggers of an intermediate change are ignored

Status: fixed

Found by a model tester of the clients, in the extension. After an INSERT and an UPDATE of one row, the reads of the UPDATE's trigger were not checked, and a new trigger was skipped.

**Cause.** Triggers were selected by net changes. A trigger's UPDATE by key was assumed to have matched.

**Fix.** Statements, events and trigger bodies select them too. A match counts only if the events show it.

**Cost.** A COMMIT that changes a row in two ways cannot be resolved after a trigger for either was created.

**Tests.** `extension/trigger_of_intermediate_change_is_ignored`.
