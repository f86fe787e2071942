# K354: a reinsert in the same write hides a side effect

Status: fixed

Found by a model tester of the fix of K344. One `checked` write has a trigger's update of a row, its DELETE and a new INSERT of its key. Another
device reuses that rowid. `theirs` overwrote a value that was not shown.

**Cause.** The listing ran the INSERT, which failed on the taken key, so it had no side effects. The verification then took a column of the
deleted row for a shown value.

**Fix.** The rebase no longer runs an insert whose key is taken (see also K385). A column of a deleted row never counts as shown.

**Cost.** `theirs` is refused for such a write, because its trigger would overwrite the kept value (W21). Since K384 that is also so in
`strict` mode, where it used to discard the write.

**Test.** `conflicts/k354_reinsert_in_one_write_hides_side_effect`.
