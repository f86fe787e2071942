# K265: a copy of some machines reaches the original's others

Status: fixed

**Found by** a model tester of faults and the operator's procedures. A drill's writes committed in the original.

**Cause.** The copy found the omitted machine in its stored topology and store membership, and had the same cluster id.

**Fix.** A request names its sender's peer address. From an address that is neither recorded nor configured, a node accepts
only heartbeats, with which the controller decides on a move. A store whose configured addresses have all changed erases those
of the members that its file omits, until they announce themselves.

**Cost.** If the metadata group needs a node that has moved, the others need its address in their files.

**Tests.** `recovery/partial_copy_reaches_original_machine`.

A model tester of the change found that a backup of 0.2.0 lacked the previous addresses. Its membership now stands in for
them (`recovery/partial_copy_of_old_backup_joins_stores`).
