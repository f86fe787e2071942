# K945: the repetition of a supplied id commits after the device has refused it

Status: fixed

**Found by** the promise check, as `RefusedButApplied`, in three of five runs. The fix of K767 had caused it.

**How it showed.** After a hidden sync, a `checked` write got `Conflict`. Its repetition with the same id committed.

**Cause.** Only the device had refused it, so the id had no outcome, and a conflict ends the check against the last read.

**Fix.** A write with a supplied id is sent with its recording on the seen view, and the servers refuse it. So is a write that cannot run on the current view.
The device had cancelled that one without a recording, so `theirs` could not end its conflict: in 9 of 160 rounds of `outbox/generated_concurrent_resolutions`, against 1 of 160 before K767.

**Rejected.** Cancelling the id with the recording of the current view. Its conflict would not list the row, and a resolution could then commit it.

**Refusals by the device.** The error still comes from the device if the write fails on the seen view, if that view's recording is incomplete, or offline. The device then stores an unlisted
cancellation of the id, as for a discard, and the next exchange makes the servers record `Conflict`. Offline, that entry answers a repetition. If the caller may have ended, as a closed tab,
the listed refusal replaces the entry. Until that exchange, another replica can still commit the id, as it can after a discard.

**Failed attempt.** Queueing the offline write was built. The check then outlasted the listing of a refusal, and refused the next edit in `browser/browser_sync_of_closed_tab_reports_refusal`.

**Tests.** `writes/k945_repeated_id_commits_after_unseen_commit` and `writes/k945_offline_repetition_commits_after_unseen_commit`.
