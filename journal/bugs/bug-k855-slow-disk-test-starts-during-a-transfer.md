# K855: `node_with_a_slow_disk_gives_up_all_leaderships_until_it_is_fast_again` fails now and then

Status: fixed. The cause was in the test's fixture

**Found by** CI. It failed in 5 of 800 runs, each time because a shard committed nothing for 520 to 670 ms.

**Cause.** In all six traced failures, the gap began at the test's first instant. The fixture waited until each node led four shards, which can be true by chance
while the first leaders still move to their preferred nodes. The test then slowed the disk of a node in the middle of its election.

**Wrong guess.** That a leader with an older topology had offered the shard back to the slow node.

**Fix.** The fixture also waits until each group's preferred leader leads. The assertions are unchanged.
