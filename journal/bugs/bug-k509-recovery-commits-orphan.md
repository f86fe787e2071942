# K509: the recovery of an offline COMMIT commits an orphan

Status: fixed

**Found by** an independent test of the device's core.

**Symptom.** An offline COMMIT deleted the customer `ann@example.com`, whose key has NOCASE. Another device added an invoice of
`Ann@example.com`. The recovery committed the DELETE, and left an orphan. So did a rowid that the child stored as text.

**Cause.** The guard searched with `child = ?`, which has the child's collation and affinity. SQLite uses the parent's.

**Fix.** The guard and the query of K508 name the parent's collation. For a numeric parent column, `CAST(? AS NUMERIC)` gives the
number its affinity. That is SQLite's own comparison, so it has the plan of the COMMIT's search and needs no further page.

**Rejected.** A join with the parent, as in `orphans.rs`, needs the parent's row, which is deleted by then.

**Cost.** An index of a child column with another collation or affinity no longer serves the guard. It does not serve SQLite's search either.

**Tests.** `extension/orphan_guard_ignores_parent_collation`, and `test_child_of_a_removed_key_is_listed_or_gets_its_action`.
