# K296: a failed read of `sync_and_query` hides a refusal

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** The sync found a queued `strict` insert refused, and the read then failed for a renamed column. The application,
which never saw the refusal, deleted its row by the shown rowid, and removed another device's row.

**Cause.** Listing the refusals marked them as reported. Python, Kotlin and Swift raise the read's error, and drop the report.

**Fix.** Listing marks nothing. `mark_report_delivered` is a call's last step, and `sync_and_query` takes it only after a successful read.
Until a later report, the DELETE is blocked.

**Test.** `outbox/k296_failed_sync_and_query_hides_refusal`.
