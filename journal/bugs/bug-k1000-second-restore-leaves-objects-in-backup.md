# K1000: after a second restore, the abandoned cluster's objects never leave the backup

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A restored cluster continued in its backup's target, and a third cluster then restored an earlier point. In about half of the runs, the second cluster's objects never expired,
purged rows included.

**Cause.** The expiry deletes only objects below the current cluster's generation. That was a random amount above the restored point's, and so could be below the second cluster's.

**Fix.** The generation is also above that of the newest point.

**Not covered.** A cluster that has copied objects to the target, but has never added a point, is not known to the restore.

**Test.** `security/second_restore_leaves_purged_rows_in_backup`, whose three attempts miss the bug with a probability of 1/8.

**Also fixed.** The same order of generations let the expiry of the second cluster's `backup run` delete the third cluster's new objects before its first point.
