# K110: a schema that is not UTF-8 is not tracked

Status: fixed

Found by a model tester of `checked` and `script` writes. Two devices received the same rowid, and a column was not
compared.

**Cause.** The schema loader skipped such text.

**Fix.** Internal queries convert it lossily, as the hooks do.

**Cost.** A table whose own name is not UTF-8 can be written only in `strict` mode.

**Tests.** `rowids/latin1_schema_reassigns_rowids`, `writes/latin1_column_is_not_compared`.
