# K361: `theirs` keeps a temporary trigger's copy in the same row

Status: fixed

Found by a model tester of the fix of K352. The trigger wrote the same row, or a WITHOUT ROWID table.

**Cause.** No event showed an effect, so the rows counted as independent.

**Fix.** They count as dependent whenever the trace has reported a temporary trigger. Assuming one after every untraced read would refuse ordinary resolutions.

**Test.** `extension/temporary_trigger_without_dependent_rows`. It left out a connection with the application's own trace callback.

**Second fix.** `sqlite3_total_changes` counts a trigger's rows, and `sqlite3_changes` does not. If the trace is missing, the connection has
opened `temp`, and the two counters disagree between two statements, a temporary trigger counts as fired.

**Cost.** On such a connection, a cascade, or a statement without an update hook event beside others, also counts. A partial `theirs` is then refused.

**Tests.** `extension/k361_own_trace_hides_temporary_trigger`, and `extension/untraced_temporary_trigger` (9 of 12 checks failed before).
