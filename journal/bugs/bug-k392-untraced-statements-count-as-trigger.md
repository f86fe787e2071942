# K392: `theirs` is refused without any trigger

Status: fixed for a connection that has not opened `temp` itself. Otherwise it is the cost that K361 records.

Found by a model tester of the fix of K361, which caused it. It took an own trace callback and an earlier `lazypage_prefetch`.

**Cause.** The extension's check for temporary objects opened `temp`.

**Fix.** It skips that check unless `temp` is open. `PRAGMA integrity_check` and a query of `temp` open it too.

**Test.** `extension/untraced_statements_count_as_trigger`.
