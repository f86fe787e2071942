# K394: a refusal blocks writes to an unrelated table

Status: fixed, except for a write that mixes DDL with other statements (`outbox/k394_mixed_migration_blocks_other_table`)

**Found by** a model tester of earlier fixes.

**How it showed.** During a sync, a refused insert blocked about 17 of 60 later inserts into another table (W14). Behind it in an outbox of 1,100,
all were blocked.

**Cause.** The writes were queued without the schema's pages, so their accesses were not listed. The device had to record them itself, and
cancelled the first when it failed there. That blocks each later write whose accesses may overlap.

**Fix.** Before that cancellation, the device lists the missing accesses with the schema that the recording has fetched.

**Cost.** One compilation and one journal record for each such write.

**Second fix.** A schema change behind the failed write was not recorded, and so blocked every later write. A write of DDL alone is now recorded without the failed one. It
stays blocked, but its keys show which later writes depend on it. The accesses of those writes are listed on its schema.

**Limit.** A write that mixes DDL with other statements is not recorded there, since it could reach other rows. It blocks the later writes that have no recording.

**Tests.** `outbox/local_failure_blocks_other_table`, `outbox/k394_schema_change_blocks_other_table` and `outbox/k394_dependents_of_blocked_schema_change`.
