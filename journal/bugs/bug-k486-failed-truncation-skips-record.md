# K486: after one failed truncation, an offline read shows a committed write twice

Status: fixed

An independent test with disk errors found it. After one failed `ftruncate`, a sync succeeded. After reopening, 32 committed increments read as 33.

**Cause.** `write_checkpoint` returned the error of emptying the old file, after it had made the journal appendable. `append_change` therefore skipped its
record, and no checkpoint was due. The later move was stored without the write's outcome. Any other appended change could be skipped in the same way.

**Fix.** The new checkpoint is durable at that point, so the truncation's error is ignored. Every other failure of a checkpoint or an append leaves the journal
not appendable, so the next record is a checkpoint of the whole state. That now includes a record that is too large to encode.

**Cost.** None.

**Tests.** `outbox/failed_truncation_shows_write_twice`, and `file_faults.rs`.
