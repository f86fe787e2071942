# K275: a write of 0.2.0 commits under a replaced parent

Status: fixed. The remainder is no wrong answer: see "Proof"

Found by a model tester of the operator's tools. A note and a tick committed for another customer's job, with no listed
row.

**Cause.** A missing parent expectation passed the check.

**Fix.** The fix of K62 for later foreign keys refuses these writes too, and the conflict lists the parent.

An extension COMMIT of 0.2.0 still assigns the defaults of added columns (K209), because its stored SQL does. The
conflict lists that column with both values.

**Tests.** `upgrade/upgrade_applies_old_write_to_other_rows`. Its finder's version also failed when `mine` changed a
listed row.
`upgrade/k275_old_commit_assigns_added_column` shows the rest.

**Review.** A model tester of that fix showed that it missed a reuse if the history was unknown. Any possible reuse now
refuses such a write. The cost: after a VACUUM, an extension commit or a DROP TABLE of 0.2.0, it needs a resolution even
if its parent is the same. Test: `upgrade/upgrade_misses_replaced_parent_without_history`.

**Proof.** Let the stored SQL assign the default `d` to the added column, which the device saw as `d`.

1. The stored COMMIT equals that of a user who did assign `d`, so no reader can tell the two apart.
2. If the column still has `d`, the assignment changes no value.
3. Otherwise its old value differs from the recorded one, so the write conflicts, and the listing shows `d` and the current value.
4. Only `mine` then stores `d`, and it stores what was listed (P8.3). `theirs` keeps the current value and the write's other columns.

So no value is overwritten unless the application has seen it and chosen that. The known case asserts steps 3 and 4.
