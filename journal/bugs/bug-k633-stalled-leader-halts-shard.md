# K633: a leader with a stalled disk is not demoted, and a restart of another node halts its shards

Status: fixed

**Found by** an independent test of replication, in 2 of 2 runs.

**Symptom.** A leader's fsyncs hung. Another machine rebooted 7 s later, or another process restarted, and the shard halted. `cluster recover` was refused.

**Cause.** The leader kept its term for 10 s, and only followers are demoted. It even began to demote the restarting node, so the joint membership
needed the stalled disk. `cluster recover` took any answer for proof that the node runs.

**Fix.** The leader [hands over](../decisions/leader-handover.md) after 3.3 s, and its successor demotes it. No voter is demoted unless a majority of the others
can commit. A node whose log has stalled for 3 s no longer lists its replicas, so `cluster recover` accepts it as lost, and a stopping node waits for its demotion.

**Remains.** A machine that reboots before that demotion waits for the stalled disk or for `cluster recover`, as it does beside a dead node.

**Tests.** `replication/stalled_leader_is_not_demoted_and_halts_shard`, `crates/consensus/tests/handover.rs`, `voter_is_demoted_only_if_the_others_can_commit`.
`leadership_is_not_transferred_while_a_disk_is_stalled` required a stalled leader to stay for 5 s, which is the bug. It now requires 3 s.
