# K1012: a repeated `backup restore --verify` exits with 0 on a damaged backup

Status: fixed

**Found by** an independent test of the backup.

**How it showed.** One bit of a page had flipped. Once a call without `--verify` or with `--allow-damaged` had restored the volume, `--verify` exited with 0.

**Cause.** The rebuild verifies only the volumes that it adopts.

**Fix.** If a shard served before the call, the command checks the hash of every object of the held point.

**Cost.** Such a call downloads the point to the operator's machine.

**Test.** `recovery/repeated_restore_verifies_nothing`.
