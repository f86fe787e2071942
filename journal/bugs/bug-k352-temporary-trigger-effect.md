# K352: a resolution keeps the effect of a temporary trigger

Status: fixed

Found by a model tester of the fix of K219. `theirs` omitted a job's status, and committed the note that a TEMP trigger had made of it.

**Cause.** Only the schema's triggers were searched for the omitted column.

**Fix.** The derived script says that a temporary trigger may have run. Every column then counts as having effects, so that resolution is refused.

**Test.** `extension/resolution_keeps_temporary_trigger_effect`.
