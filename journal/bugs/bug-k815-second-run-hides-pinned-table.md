# K815: a pinned table is unreadable offline after an ORM's second run

Status: fixed

**Found by** an independent test of the first fix of K767, which caused it. No release has it.

**How it showed.** Two devices increment one cell, and the Kysely write of the second runs again. That device goes offline. A query of the pinned, resident table got `NotResident`,
and an UPDATE of another row `ResultUnknown`, until the next sync.

**Cause.** `omits_sync_of_commit` held for every `script` entry, and a second run is one. Its replay differs from its commit, so only a sync can show the table.

**Fix.** A sync is omitted only for a recorded `checked` write, which the device can replay. The reply to a second run has a sync again.

**Rejected.** A sync after a delay, or when the replica goes offline. A link fails without notice, and the result of the next write would depend on timing.

**Cost.** K767 is open again for second runs in `checked` mode, as in release 0.4.0.

**Test.** `browser/k815_second_run_hides_own_commit`.
