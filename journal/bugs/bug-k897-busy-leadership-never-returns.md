# K897: a returning zone does not get a busy shard's leadership back

Status: fixed

**Found by** a model tester who checked promise Z3 under load. The leadership had not returned after 60 s. Release 0.4.0 passes.

**Cause.** The [balancer](../decisions/cpu-balancing.md) made the failover leader of a heavy shard its temporary leader, on purpose. Shards that
moved for load during the outage stayed too, for up to 25 hours.

**Fix.** A failover sets no temporary leader. For 60 s after its return, a node reclaims its displaced shards, unless it is over 75% busy and busier
than their leader. A heavy shard still stays if the planner only evens out the numbers of shards.

**What failed.** In the model of the fleet, returning a heavy shard with all others overloaded its cold node for 5 s, and five shards moved twice.
With a limit of 0.75 on that node's predicted pressure, one still did in one of 13 runs. With 0.6 none does in 20 runs, which have 9 to 16 moves.
The shards above that limit stay where they are.

**Cost.** A heavy shard changes its leader a second time, as in 0.4.0. That once cost a p99 of 7.9 s at full size, which was not measured again.
A restart of a node also ends the 25 hours for its default shards.

**Tests.** `zones/busy_leadership_never_returns_to_zone`, and `hot_shard_moves_once_in_the_loss_of_its_zone_and_once_in_its_return`. That replaces a test
which required the bug, and keeps its other limits.
