# K84: old topology files undo changes after a force

Status: fixed

**Found by** a model tester of replication and placement. A `device restore` that was acknowledged after the force was
undone.

**Cause.** Topology versions had no era.

**Fix.** The high bits of a version count forces of the metadata group, and a force requires a new import of the
revocations. The forced topology may lack completed moves, so a node now removes a replica only when the group's leader
confirms that it is no voter, and a leader that is not assigned moves its group instead.

**Cost.** One status query before a replica is removed.

**Tests.** `recovery/forced_metadata_loses_to_old_topology`.
