# T7: more than four replica moves at once

Status: fixed

**Found by** a run of `.ci/run` on a fresh machine: `busy_nodes_repair_one_shard_at_a_time_and_finish` saw 5 or 6
simultaneous moves, where docs/internals/replication.md promises at most four for each node.

**Cause.** The product was wrong, not the test. The planner does not count the move of a group without a leader, so that
a halted shard cannot block all repairs. The controller called a group leaderless whenever no node's latest heartbeat
showed a leader. That is also true for up to 500 ms after each transfer of leadership, and a repair causes such transfers.

**Fix.** A group counts as leaderless only after no heartbeat has shown a leader for the liveness timeout (3 s).

**Cost.** The moves of a shard that has just halted delay other moves by up to 3 s.

**Test.** The unchanged test failed 25 of 400 runs before the fix (23 with six moves, 2 with five), and 0 of 400 after it.
