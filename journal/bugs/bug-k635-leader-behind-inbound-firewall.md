# K635: a leader that accepts no connection keeps its shards

Status: fixed

**Found by** an independent test of replication, in 2 of 2 runs.

**Symptom.** Behind a firewall that blocks only inbound connections, a leader kept its shards, and every forwarded request got 503.

**Cause.** Replies travel on the leader's own connections, so its quorum check passed. A follower's failed calls were reported to nobody.

**Fix.** An acknowledgement says whether the follower's last batch to the leader failed. A follower without other traffic sends an empty batch each second.
If a quorum says so, the leader [hands over](../decisions/leader-handover.md). The case's first write succeeded after 4 s.

**Tests.** `replication/leader_behind_inbound_firewall_keeps_shard`, `crates/consensus/tests/handover.rs`.
