# K435: a limited token's conflict clause overrides that of a trigger

Status: fixed. A conflict that an inherited clause resolves needs the permissions of a direct statement

Found by a model reviewer of the proof of K30. An insert-only token overwrote a row of an audit table with `INSERT OR REPLACE` into
another table. With `OR IGNORE`, its write committed without an audit row.

**Cause.** SQLite applies the conflict clause of the outer statement to the statements of its triggers. Table lists cover only direct changes.
The trigger's table must have a unique key that the token's values determine.

| Option | Objection |
| --- | --- |
| Refuse a conflict clause if a trigger writes an unlisted table | It refuses an ordinary `INSERT OR IGNORE` into any table with an audit trigger |
| Check the permission for each indirect delete under an outer REPLACE | It misses IGNORE, and refuses a trigger's own REPLACE |
| Compile a limited token's triggers without the clause | The server would commit other rows than plain SQLite and the device's own run |
| **Patch SQLite to report each conflict that an inherited clause resolves otherwise than the schema** | Chosen. It costs one instruction, only on the path of such a conflict |

**Fix.** The compiler keeps, for each trigger step, the clause that the step would have if the outermost statement had none. An inherited
clause of the owner's own trigger is therefore no override. The runner applies the token's lists to each reported conflict.

The class was wider than the report:

- `OR FAIL` ends a trigger and keeps the earlier changes, which a `checked` write commits. It is refused in any table, since it also skips later steps.
- `OR IGNORE` also skips a row that violates NOT NULL or CHECK, and `OR REPLACE` stores a default for NULL.
- FTS3, FTS5 and R*Tree implement REPLACE themselves. Trying ABORT first cannot detect their conflict, because an FTS5 table with
  `contentless_delete` then indexes the rowid twice. So each module reports the row that it replaces.
- With an inherited REPLACE, SQLite handles a duplicate rowid before the indexes. If the schema declares REPLACE only for the rowid, that
  deleted the row before a unique index could refuse it. The patch keeps the schema's order.

`REPLACE INTO note`, with triggers that mirror `note` in a full-text table, is ordinary use. It relies on the inherited clause, because
REPLACE runs no delete trigger. So a virtual table's row may be replaced if the statement has itself replaced a row with that rowid.

**Tests.** `security/k435_conflict_clause_overrides_trigger`. `inherited_clause.rs` generates 400 schemas, and runs five clauses on each:
a limited token's write is refused exactly if an unlimited token's would commit other rows than without the clause.
The check is stricter than that only if a row has two conflicts, and the second resolution cancels the first.
