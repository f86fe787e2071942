# K319: a forced survivor cannot be backed up

Status: fixed

Found by a model tester of the operator's tools, in the fix of K291. `back-up-volumes` failed while the survivor ran alone (O16).

**Cause.** The script names a snapshot for each export, and the sole voter refused that like a write.

**Fix.** Names pass, as leases do. Neither changes a volume's content. Such a name is on one disk until a second node joins.

**Test.** `recovery/forced_survivor_refuses_backup`.
