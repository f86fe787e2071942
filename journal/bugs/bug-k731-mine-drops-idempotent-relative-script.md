# K731: "mine" drops a blocked `json_set` or `max`

Status: fixed

**Found by** an independent test of the fix of K527. It is a regression: the case passes with release 0.4.0.

**How it shows.** A blocked `script` write has `checklist = json_set(checklist, '$.valve', 1)`. The device commits the same for another item, and keeps
mine. The first item is lost, and the conflict does not show it. `max(pressure, 8)` and a newer `max(pressure, 3)` give 3.

**Promise.** A blocked `script` write keeps an assignment that depends on the cell's current value. A resolution discards only what its conflict lists.

**Cause.** `exempt_relative_cells` takes a statement for relative only if a second run changes the cell again. An idempotent expression does not.

**Fix.** The rebase parses the SET clauses of the statement. An expression that names its own column outside a subquery is relative, and runs on
the newer value. `coalesce('older', note)` is not, since it ignores the current value. See [the decision](../decisions/superseded-assignments.md).

**Rejected.** Neither was built. A run on the recorded old value does not show the dependence: `max(pressure, 8)` gives 8 for both 1 and 3.
A run on a probe value can violate a constraint, or fail the statement's own WHERE clause.

**Cost.** One more tokenization of each UPDATE of a blocked `script` write, in a listing or a resolution. It was not timed.

**Case.** `conflicts/k731_mine_drops_idempotent_relative_script`.

## Subqueries and triggers
Two inputs remained: a script that reads its column only in a subquery, and a cell that a newer write's trigger has derived. The conflict now lists both values for
each, and "mine" stores the script's. The name in a subquery can mean another row, so that script is not simply run. It counts only if SQLite reports a read of the column.
The triggers are classified as for [K739](bug-k739-trigger-of-older-write-overwrites-newer-commit.md). The case is `conflicts/k731_mine_drops_script_with_subquery_or_trigger`.
