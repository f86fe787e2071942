# K435: a limited token's conflict clause overrides that of a trigger

Status: open. No attempt was made

Found by a model reviewer of the proof of K30. An insert-only token overwrote a row of an audit table with `INSERT OR REPLACE` into
another table. With `OR IGNORE`, its write committed without an audit row.

**Cause.** SQLite applies the conflict clause of the outer statement to the statements of its triggers. Table lists cover only direct changes.
The trigger's table must have a unique key that the token's values determine.

| Option | Objection |
| --- | --- |
| Refuse a conflict clause if a trigger writes an unlisted table | It refuses an ordinary `INSERT OR IGNORE` into any table with an audit trigger |
| Check the permission for each indirect delete under an outer REPLACE | It misses IGNORE, and refuses a trigger's own REPLACE |
| Patch SQLite to fail when an overridden clause takes effect in an unlisted table | None known. It was not built |

**Test.** `security/k435_conflict_clause_overrides_trigger`. Its controls show that a trigger with `RAISE(ABORT)` protects the table.
