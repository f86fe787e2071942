# K375: an offline COMMIT does not check a query between a write and its ROLLBACK TO

Status: fixed

Found by a model tester of the clients. A sum included a row that a rolled-back UPDATE had selected. Another device changed that row, and the recovery committed the old sum.

**Cause.** The query was compared in the final state, which lacks that write.

**Fix.** A rollback marks each statement that could see its changes. Such a query is compared by the named columns of its whole tables.

**Cost.** It conflicts with a change of those columns in any row.

**Test.** `extension/read_before_rollback_is_not_checked`.
