# K335: a trigger's row takes a shown rowid

Status: fixed (`rowid-origins.md`). The sections below describe 0.3.0, whose queued writes keep that rule.

## Found by
A model tester of the operator's tools.

## Symptom
A queued `script` INSERT with a VALUES clause shows a rowid. On the server a trigger inserts one row more or fewer into the same table,
so another row takes that rowid. A later UPDATE by the rowid commits on that row, and the sync reports nothing.

## Cause
All inserts of a statement into a table share one sequence of rowids. A row that no loop has produced was identified by its key alone, so
any other such row with that rowid confirmed it. The same held for two rows of triggers, and after `RAISE(IGNORE)`.

## Fix
A row's identity also covers its origin: the index in the VALUES clause, the names of the running triggers, the step of the innermost one, and the
number of earlier rows with that origin. SQLite counts the index in a register, before a trigger or constraint can skip the row. A row of a trigger
that a loop of INSERT ... SELECT has fired is identified by its values, like the row that fired it. The guard of K63 then blocks a write that names the rowid.

If the device has shown only rows of the VALUES clause in their table, a row that a trigger inserts there on the server takes a surplus id, and displaces none.
A recording states that by a list of shown inserts that lacks the table. A write of 0.2.0 has no list, and keeps the old rule. The remaining part needs the origin of each
reserved rowid in the request.

## Cost
One byte in a recorded `script` insert. Such a trigger's row sorts after the shown rows (K289).
One instruction for each row of an INSERT. The hashes in an outcome have other values, and the same format. If the source of an INSERT ... SELECT is
edited so that a trigger's row gets other values, a write that names that row is refused.

## Tests
`rowids/trigger_row_takes_shown_rowid`, of whose 8 checks 6 failed before, and `shown_rowid_is_confirmed_only_for_a_row_of_the_same_origin`.
`rowids/trigger_displaces_shown_rowid` covers the surplus id, and `rowids/k335_trigger_displaces_shown_rowid` the rest.
