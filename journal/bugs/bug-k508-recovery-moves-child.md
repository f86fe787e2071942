# K508: the recovery of an offline COMMIT moves another device's child to a different parent

Status: fixed

**Found by** an independent test of the device's core, with generated races.

**Symptom.** An offline COMMIT replaced a parent, and another device added a child to the old one. The conflict had no rows. After the
documented recovery the child belonged to the new parent, and CASCADE, SET NULL and RESTRICT had not applied.

**Cause.** The derived script runs without foreign keys. Its guard covered only the net loss of a key. It compared the children of a key that
returned only if that key had the same rowid and a reported INSERT.

**Fix.** `children.rs` compares the children of each key that the COMMIT may have removed and that a row has at its end. That covers a deleted
row, a changed key, REPLACE, a moved rowid, and a key that is changed twice. Keys are matched under every built-in collation.

The events do not show a key that a trigger or a cascade assigns, or an equal row that a statement stores without an event. In such a
table, each statement that can remove a key keeps the ranges in which SQLite has searched the children.

**Rejected.** Keeping those ranges for every such statement is simpler. But each DELETE of a parent would then list the new children of
all other parents in the same pages.

**Cost.** One query in the script for each such key.

**Tests.** `extension/resolution_moves_child_to_other_parent`. `test_recovery_semantics.py` races 14 transactions on 7 kinds of key against
plain SQLite, and checks that 6 others list no child.
