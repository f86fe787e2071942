# K356: a backup's retry commits twice after a restore

Status: open. No attempt was made

Found by a model tester of the fix of K321. A write that was queued at LSN 11 is backed up, and the volume is restored from an export. The device
retries it, and that outcome expires. The backup's retry then commits too.

**Cause.** `derive_retry_reference` dates the retry by an LSN of the old volume, which can be above the new volume's record floor.

**Possible fix.** Date it to LSN 1 if the reset has restarted the LSNs. After a rebuild, that would make ordinary retries `unknown`.

**Test.** `known/k356_retry_after_restore_commits_twice`.
