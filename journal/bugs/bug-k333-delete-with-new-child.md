# K333: an offline COMMIT cannot delete a row that has a new child

Status: partly fixed. A force is still refused, after a failed attempt, and so is `mine` in the cases under Cost.

## Found by
A model tester of the clients.

## Symptom
An offline COMMIT of the extension deleted a parent, and another device added a child with ON DELETE CASCADE or SET NULL. `mine` and a
force succeeded, but each sync refused the write again (C33, W20, W23). No data was lost.

## Cause
A derived script runs without foreign keys, because it has the cascades of the device as statements. Its guard then finds an orphan.

## Fix
If that guard fails in a rebase, the script runs with foreign keys. The conflict lists the new children as side effects.

## Cost
That run is not used if the COMMIT replaced a row, changed a key or moved a child away from the deleted row, or if it would skip a trigger
of a child. A force has no rebase. Enabling foreign keys for it is wrong: the script's deletes precede its updates, so a moved child would
be deleted, as the last check of the first case lists.

## Failed attempt
`aa18957c` appended the cascades to a forced script, and its case passed. But the extension's `test_recovery_leaves_no_orphan` then failed, since a force
gave `SqlError` instead of `Conflict`. It is reverted.

## Tests
`extension/delete_with_new_child`. `extension/k333_forced_delete_with_new_child` shows what remains.
