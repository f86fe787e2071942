# K361: `theirs` keeps a temporary trigger's copy in the same row

Status: partly fixed. It remains if the application has its own trace callback

Found by a model tester of the fix of K352. The trigger wrote the same row, or a WITHOUT ROWID table.

**Cause.** No event showed an effect, so the rows counted as independent.

**Fix.** They count as dependent whenever the trace has reported a temporary trigger. Assuming one after every untraced read would refuse ordinary resolutions.

**Test.** `extension/temporary_trigger_without_dependent_rows`. `known/k361_own_trace_hides_temporary_trigger` shows what remains.
