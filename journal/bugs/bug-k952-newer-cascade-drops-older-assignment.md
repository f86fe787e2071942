# K952: a newer foreign key action drops an older assignment

Status: fixed

**Found by** an independent test of the fix of K526, which caused it. No release has it.

**How it showed.** A write that gives a job to technician 2 was refused. The device deleted technician 1, and ON DELETE SET NULL changed the job. "mine" left the job without a technician.

**Cause.** A recording lists an action's change as that of a trigger. A column that no trigger of the schema assigns counted as chosen.

**Fix.** Such a change is a modification, since the action depends on the earlier value. The conflict lists both values, and "mine" stores the older one.

**Test.** `conflicts/k952_newer_cascade_drops_older_assignment`.
