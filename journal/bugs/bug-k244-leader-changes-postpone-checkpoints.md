# K244: changes of leader postpone checkpoints

Status: fixed

Found by a model tester of the core. With one node restarting every 15 s, no checkpoint was written, and a rebuild lost
110 s of commits.

**Cause.** Each term began a new interval.

**Fix.** A term's first checkpoint is due `checkpoint_interval` after the previous one began, on the shard clock.

**Tests.** `storage/restarting_node_postpones_checkpoints`.

**A gap,** found by reading: a checkpoint that began and failed also restarted the interval. It now runs from the start of
the last committed one. Test: `a_failed_checkpoint_does_not_postpone_that_of_the_next_leader`.
