# K1017: a damaged state of an earlier point fails every later `backup run --once`

Status: fixed

**Found by** an independent test of the fix of K1011.

**How it showed.** Each run added an intact point, and exited with code 1 until the damaged point had expired.

**Cause.** The expiry reads the states of the oldest point, and returned the error.

**Fix.** It logs a warning and deletes no object, as for a damaged record. The same holds for a hold. Damage in the newest point still fails the round.

**Cost.** Such damage no longer raises `lazypage_backup_errors_total` in each round.

**Test.** `recovery/damaged_earlier_state_fails_later_backups`.
