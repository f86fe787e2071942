# K253: a rebuild recovers the checkpoint of a drill's copy

Status: fixed

**Found by** a model tester of faults and the operator's procedures. The rebuild had the drill's rows, and lacked later commits.

**Cause.** A copy at other addresses deleted nothing, but stored checkpoints under higher terms.

**Fix.** Checkpoints and revocations need a confirmed address and directory, as deletions do.

**Cost.** A cluster that has moved as a whole is not ready until `cluster activate` (K1).

**Tests.** `recovery/rebuild_recovers_checkpoint_of_stopped_copy`.
