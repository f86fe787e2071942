# K736: A retried `script` write overwrites a newer value in a row that it did not record

Status: fixed

**Found by** an independent test of the fix of K527. Release 0.4.0 has the fault too.

**How it shows.** `UPDATE job SET note = 'older' WHERE status = 'done'` is blocked. The device completes job 2 with a newer note. `retry_write` of the script succeeds,
and overwrites that note. So does "mine", if the office completes job 2 between the resolution and the sync.

**Promise.** Only a force lets a device's older assignment replace its newer one.

**Cause.** `may_be_replaced_by` compares columns only if the recording is incomplete. A complete recording of a search does not show the rows of the next run.

**Fix.** `may_be_replaced_by` compares columns for every `script` write that searches. If they overlap, `retry_write` runs it on the device, and fails
if that run assigns a newer cell. A run that fails is repeated after a sync, because the snapshot may still have the cause of the refusal.

**Rejected.** The first version also counted the script's inserts, and did not sync. It refused harmless retries in 7 of 100 seeds of
`outbox/generated_dependencies`.

**Second fix.** A commit between the release and the upload could still make the script reach a newer value. Such a script now becomes a `checked` write with the expectations
of its run on the device, so the server refuses any other run. A script that assigns the common columns only relatively stays a script.

**Cost.** Such a script stays blocked when its cause is retried, and then needs a retry or a resolution of its own. Its retry can cost one sync. It conflicts with any
commit that changes its rows before the upload.

**Cases.** `outbox/k736_retried_script_reaches_newer_row` and `outbox/k736_commit_makes_released_script_reach_newer_row`.
