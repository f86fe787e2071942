# K1007: a blocked increment through a view or a CTE is resolved as a constant

Status: fixed. No release had it.

**Found by** an independent test of the fix of K955.

**How it showed.** `mine` stored 90 in place of 1,097, and `theirs` dropped the debit.

**Cause.** The fix of K686 recognized an increment only by the names in its SQL.

**Fix.** A script is also no plain copy if a statement with a query replaces a row, or updates a column whose read SQLite's authorizer has reported.
Applying that to all statements failed K686's own cases, whose guards read the column that they assign.

With `theirs`, a blocked REPLACE that also stores the conflicting value is left out as a whole. It was before the fix of K686 too.

**Test.** `conflicts/k1007_increment_through_view_is_resolved_as_copy`.
