# K404: a failed INSERT into another database hides an assignment

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md). That replaced the fix below.

Found by a model tester of the fix of K383. Under the application's trace, after BEGIN IMMEDIATE, an assignment of the current value in a WITHOUT ROWID table
was acknowledged and dropped, because an INSERT into a temporary table had failed at its second row.

**Cause.** By reading: the failed statement's events count as observed changes, but `sqlite3_total_changes` excludes them. So no unobserved change remains.

**Fix.** Without the trace, `is_write_target` decides alone, and also beside a temporary database.

**Cost.** Its profile callback replaces a deprecated `sqlite3_trace` on more connections. A write that ROLLBACK TO has undone still counts there.

**Test.** `extension/k404_failed_insert_hides_assignment`.
