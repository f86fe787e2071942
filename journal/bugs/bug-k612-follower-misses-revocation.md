# K612: a node that cannot reach the metadata leader serves a revoked device for 3 s

Status: fixed

**Found by** an independent test of replication, in 18 of 18 revocations.

**Symptom.** With one link dropping packets, a follower served pages for 2.3 to 3.1 s after `device revoke` had returned.

**Cause.** It took contact with the shard's leader for knowledge of all revocations. The topology came only with the replies to its heartbeats, each of which
waited 1.5 s for the unreachable controller.

**Fix.** `device revoke` returns once every shard's leader has the topology. Each peer request now carries the sender's topology version. A node that sees a higher
one fetches that topology from the sender, and serves no read as a follower until it has it.

**Tests.** `security/partly_isolated_node_serves_revoked_device`.
