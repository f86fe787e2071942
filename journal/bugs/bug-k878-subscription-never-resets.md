# K878: a subscription never syncs again after its volume has got a new id

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After a rebuild, a force or an import under its name, every `wait_for_snapshot` failed with `VolumeRecreated`.

**Cause.** Each call subscribed with the old id, and only a sync resets a replica.

**Fix.** That error makes the subscription sync. The sync reports it once. A second test found that a restore which has lost a commit was missed: there the next call syncs.

**Test.** `sync/subscription_never_syncs_after_replacement`, `recovery/subscription_never_syncs_after_restore`.
