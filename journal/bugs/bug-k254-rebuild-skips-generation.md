# K254: a second rebuild ignores a missing checkpoint

Status: fixed

**Found by** a model tester of faults and the operator's procedures. The rebuild exited 0 with old rows, and swept the newer layers.

**Cause.** Only layers below the oldest checkpoint counted as damage.

**Fix.** So do those of any generation that no checkpoint covers. Older volumes are then adopted only with `--allow-damaged`.
A rebuild stores a checkpoint before its first layer, so an interrupted one is no such damage.

**Tests.** `recovery/second_rebuild_ignores_missing_checkpoint`.
