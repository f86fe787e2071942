# K687: "theirs" discards a write whose recording has failed, and the conflict lists no row

Status: open

**Found by** `outbox/generated_technician_programs`, seed 18, once a conflict without rows no longer excused a loss.

**How it shows.** A device without the pages of `job` queues one write: a code that another job has, and a reading. The conflict has the
constraint's error and no row. "theirs" discards the reading with the write.

Seed 41 shows the same after `Unsupported`, for an insert into a sequential table with an FTS5 trigger. Seeds 1071 and 2167 show it for a `script`
write whose guard fails on the device, also with all pages. The generator does not exempt those.

**Cause.** The listing takes a write's changes from its recording, and this write has none.

**Not tried.** Running each statement alone for the listing, or making "theirs" ask for `discard_write`.

**Test.** `conflicts/k687_failed_recording_lists_no_row`. The generator exempts a conflict without rows after `SqlError` or `Unsupported`.
