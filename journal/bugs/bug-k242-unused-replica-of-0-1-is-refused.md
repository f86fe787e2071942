# K242: an unused replica of 0.1.0 cannot be opened

Status: fixed

Found by a model tester of the operator's tools. Opening failed with "would overwrite state.0".

**Cause.** Such a replica was recognized only by the magic of a state file, and its state files are empty.

**Fix.** A directory with all seven files of 0.1.0, empty but for the indexes, is a replica too.

**Tests.** `upgrade/upgrade_refuses_unsynced_replica`.
