# K354: a reinsert in the same write hides a side effect

Status: open. No attempt was made

Found by a model tester of the fix of K344. One `checked` write has a trigger's update of a row, its DELETE and a new INSERT of its key. Another
device reuses that rowid. `theirs` overwrites a value that was not shown.

**Likely cause.** That fix covers only the rows that `add_row` merges across writes.

**Test.** `known/k354_reinsert_in_one_write_hides_side_effect`.
