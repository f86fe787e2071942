# K245: a restart with two dead stores stops all checkpoints

Status: fixed

**Found by** a model tester of the core. Commits succeeded and the nodes were ready, but a rebuild would have lost
everything since the restart.

**Cause.** A process stored no checkpoint until its start was accepted, which needs a listing and the metadata group.

**Fix.** If that attempt fails, a process that is not fenced, has found its claim and runs at a confirmed address stores
checkpoints and revocations. It still deletes nothing until its start is accepted.

**Cost.** A copy with the original's addresses could store checkpoints while listings fail.

**Tests.** `storage/restart_with_two_dead_stores_stops_checkpoints`.
