# K394: a refusal blocks writes to an unrelated table

Status: partly fixed. A schema change behind the refused write still blocks all later writes. No attempt was made at that

**Found by** a model tester of earlier fixes.

**How it showed.** During a sync, a refused insert blocked about 17 of 60 later inserts into another table (W14). Behind it in an outbox of 1,100,
all were blocked.

**Cause.** The writes were queued without the schema's pages, so their accesses were not listed. The device had to record them itself, and
cancelled the first when it failed there. That blocks each later write whose accesses may overlap.

**Fix.** Before that cancellation, the device lists the missing accesses with the schema that the recording has fetched.

**Cost.** One compilation and one journal record for each such write.

**Test.** `outbox/local_failure_blocks_other_table`. `outbox/k394_schema_change_blocks_other_table` is expected to fail.
