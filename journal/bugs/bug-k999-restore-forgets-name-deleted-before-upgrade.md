# K999: `backup restore --at` forgets a name that was deleted before cluster version 5

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A volume was created and deleted after the restored point, at cluster version 4. Its token opened a new volume of that name in the restored cluster.

**Cause.** The restore copied the newest point's retired names, which exist only from version 5 on, and not its deleted names.

**Fix.** It also copies the deleted names, and those of the deleted volumes.

**Test.** `upgrade/restore_forgets_name_deleted_before_upgrade`.

**Review.** Each inserted name searched all others, which is quadratic in up to 65,536 names. The names are now merged with a set.
