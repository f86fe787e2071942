# K487: a write that failed with `Io` commits after reopening

Status: fixed

An independent test of the device found it by random fault injection. An fsync of the journal failed, and the file system became read-only. The error had
neither `is_queued` nor an id, so the application repeated the write. Both committed.

**Cause.** `append_durably` ignored a failed truncation, so the whole record stayed in the file. A successful truncation was not fsynced either.

**Fix.** The record is truncated and that is fsynced. If either fails, the error has `may_be_applied`. A new write is then also queued in memory, and its error
has `is_queued` and its id. It is not marked as sent, so a checkpoint makes it durable before any request carries it. A retry, force or resolution has a
derived id, so it is only undone in memory, and can be repeated.

Rejected options:

- Set `is_queued` without queuing the entry. The next checkpoint on the same handle would drop a write that the application was told not to repeat.
- Set only `may_be_applied`. A program that follows the manual of 0.4.0 tests `is_queued`, and would repeat the write.
- Make a record valid only with a second one. That costs each write a second fsync.

**Limit.** If the process ends before the disk recovers, the write may be absent after reopening. It was never confirmed.

**Cost.** One more fsync after a failed one.

**Tests.** `outbox/failed_write_commits_after_reopening`, and `file_faults.rs`.
