# K244: changes of leader postpone checkpoints

Status: fixed

Found by a model tester of the core. With one node restarting every 15 s, no checkpoint was written, and a rebuild lost
110 s of commits.

**Cause.** Each term began a new interval.

**Fix.** A term's first checkpoint is due `checkpoint_interval` after the previous one began, on the shard clock.

**Tests.** `core/restarting_node_postpones_checkpoints`.
