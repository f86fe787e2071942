# K279: a second `cluster recover` loses a commit

Status: fixed

**Found by** a model tester of the fixes of ownership and recovery. The shard served without it, under the same volume id.

**Cause.** A learner that was declared lost counted as having answered, so the marker of its promotion was ignored (K5).

**Fix.** Only a lost voter counts so.

**Cost.** If a recovery stored its marker but never took effect, and the learner is then lost, a restart needs `cluster force`.

**Tests.** `replication/recover_ignores_lost_replacement`.
