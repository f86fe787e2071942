# K127: a partitioned node reports that it is ready

Status: fixed

**Found by** a model tester of replication and placement. The next step of a rolling restart then halted every shard.

**Cause.** Readiness read only the local membership.

**Fix.** Each replica must also lead, or have heard from a leader within `demotion_timeout`.

**Cost.** A node is unready while one of its groups has no leader.

**Tests.** `replication/demoted_node_reports_ready`.
