# K351: a failed DO UPDATE, or a RAISE in a cascade, is not checked

Status: fixed

Found by a model tester of the fix of K311. Another device removed the cause of the failure, and the recovery of the offline COMMIT listed nothing.

**Cause.** An upsert had only the checks of an insert, and a cascade only those of its keys.

**Fix.** An upsert that changes no row also compares the keys that it assigns, and the colliding rows if their table has a CHECK or RAISE. A statement that may have
failed in a child's trigger compares every table that the connection has accessed.

**Cost.** A conditional upsert without an effect lists more reads.

**Test.** `extension/failed_upsert_is_not_checked`.
