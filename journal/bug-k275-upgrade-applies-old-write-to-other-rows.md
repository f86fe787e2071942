# K275: a write of 0.2.0 commits under a replaced parent

Status: partly fixed. The rest has no fix: 0.2.0 stored the same COMMIT for a user who did assign the default.

Found by a model tester of the operator's tools. A note and a tick committed for another customer's job, with no listed
row.

**Cause.** A missing parent expectation passed the check.

**Fix.** The fix of K62 for later foreign keys refuses these writes too, and the conflict lists the parent.

An extension COMMIT of 0.2.0 still assigns the defaults of added columns (K209), because its stored SQL does. The
conflict lists that column with both values.

**Tests.** `operator/upgrade_applies_old_write_to_other_rows`. Its finder's version also failed when `mine` changed a
listed row.
`known/k275_old_commit_assigns_added_column` shows the rest.

**Review.** A model tester of that fix showed that it missed a reuse if the history was unknown. Any possible reuse now
refuses such a write. The cost: after a VACUUM, an extension commit or a DROP TABLE of 0.2.0, it needs a resolution even
if its parent is the same. Test: `operator/upgrade_misses_replaced_parent_without_history`.
