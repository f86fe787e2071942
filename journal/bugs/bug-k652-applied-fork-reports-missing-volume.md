# K652: a fork that was created is reported as `VolumeNotFound`

Status: fixed

**Found by** an independent test of the core, in which three clients created, forked and deleted two names during faults.

**How it shows.** The reply to `fork_volume` is lost, and another administrator deletes the parent. The client's own retry
raises `VolumeNotFound`, although the fork exists (3 of 3 runs). In a generated run, the deletion of the fork itself had the same result.
The caller does not know of a copy that keeps the parent's data.

**Promise.** P5.1: a call never gets a wrong answer or an unfounded refusal.

**Cause.** `run_admin_operation` (`crates/node/src/operations/admin.rs`) resolves the parent before `Shard::fork_volume` looks for the
fork's id. Routing also follows the parent's name. The reply then comes from `describe_volume`, which refuses a deleted volume.

**The same mistake, by reading.** `Create` claims the name before it looks for its id, and ends with `describe_volume`. `CreateSnapshot`,
`SetRetention`, `SetMinimumUserVersion` and `Restore` resolve their volume before they look for a recorded result.

**Fix.** If the parent does not resolve, the request is routed by the fork's name and id. `Fork` and `Create` look for their id before any other check,
and describe that volume also if it is deleted.

**Not changed.** The other four requests report `VolumeNotFound` with `may_be_applied`. Their effect has gone with the volume. The same holds for a fork that is already purged.

**Case.** `storage/applied_fork_reports_missing_volume`.
