# K7: checkpoints are minutes apart after a write burst

Status: fixed

Found by the developers, and reproduced by a model tester of the known limits. A rebuild lacked a row that was committed
45 s earlier.

**Cause.** The pause was 8 s for each MiB of the previous checkpoint, without a limit.

**Fix.** The pause is at most `checkpoint_interval`. A shard whose checkpoint exceeds 3.75 MiB therefore writes more
than 128 KiB/s while it changes.

**Tests.** `storage/k07_rare_checkpoints_after_burst`.
