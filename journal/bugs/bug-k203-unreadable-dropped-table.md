# K203: DROP ignores the rows of a table whose generated column fails

Status: fixed

Found by a model tester of the core. DROP COLUMN destroyed another device's edit.

**Cause.** A table on which `SELECT *` fails was not compared.

**Fix.** Its stored columns, or its shadow tables, are compared instead. A write that 0.2.0 recorded keeps the old rule
(`Expectation::layout`).

**Cost.** None known.

**Tests.** `writes/drop_ignores_rows_if_generated_column_fails`.
