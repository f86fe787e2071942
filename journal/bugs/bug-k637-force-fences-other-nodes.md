# K637: a default `cluster force` on five machines fences the other four

Status: fixed

**Found by** an independent test of the leads of an audit, on release 0.4.0.

**How it showed.** After a force of every group of one node, the others took that node for a copy of the cluster, and refused all requests.

**Cause.** The survivor committed its start id through the old metadata leader, which still ran. The force then discarded that commit.

**Fix.** A metadata leader refuses every request of a node whose topology is of a later era. That covers all updates and changes, and not only start ids.

**Rejected.** Forcing only the halted groups by default: the command runs on a stopped node, which cannot know them.

**Test.** `recovery/default_force_fences_other_nodes`.
