# K333: an offline COMMIT cannot delete a row that has a new child

Status: partly fixed. `mine` and a force are still refused in the cases under Cost.

## Found by
A model tester of the clients.

## Symptom
An offline COMMIT of the extension deleted a parent, and another device added a child with ON DELETE CASCADE or SET NULL. `mine` and a
force succeeded, but each sync refused the write again (C33, W20, W23). No data was lost.

## Cause
A derived script runs without foreign keys, because it has the cascades of the device as statements. Its guard then finds an orphan.

## Fix
If that guard fails in a rebase, the script runs with foreign keys. The conflict lists the new children as side effects.
A force first runs the script on the replica, and enables foreign keys after the same failure (`forced_cascades.rs`).

## Cost
Foreign keys are not used if the COMMIT replaced a row, changed a key or moved a child, or if they would skip a trigger of a child: the
script's deletes precede its updates, and it runs without triggers. A force is also refused if the COMMIT inserts into the parent's table.
After such a refusal, a retry fails even if the new child is gone, and only another force commits.
The force of a COMMIT with foreign keys may now fetch pages.

## Tests
`extension/delete_with_new_child`, `extension/forced_delete_with_new_child` and `known/k333_forced_delete_with_new_child`.
`known/k333_delete_with_moved_child` shows what remains.
