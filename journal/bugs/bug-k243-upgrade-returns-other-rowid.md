# K243: An outcome of 0.1.0 returned another table's rowid

Status: fixed

**Found by:** A model tester of the operator's tools.

**How it showed.** Repeating an id that 0.1.0 had committed returned the rowid of a trigger's row as `last_insert_rowid`.

**Cause.** The record lists the inserted rowids by table, and the conversion took those of the last table.

**Fix.** It returns no rowid unless the record has exactly one table.

**Test.** The case `upgrade/upgrade_returns_rowid_of_another_table`.
