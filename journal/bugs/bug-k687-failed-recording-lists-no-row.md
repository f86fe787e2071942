# K687: "theirs" discards a write whose recording has failed, and the conflict lists no row

Status: fixed

**Found by** `outbox/generated_technician_programs`, seed 18, once a conflict without rows no longer excused a loss.

**How it shows.** A device without the pages of `job` queues one write: a code that another job has, and a reading. The conflict has the
constraint's error and no row. "theirs" discards the reading with the write.

Seed 41 shows the same after `Unsupported`, for an insert into a sequential table with an FTS5 trigger. Seeds 1071 and 2167 show it for a `script`
write whose guard fails on the device, also with all pages.

**Cause.** The listing takes a write's changes from its recording, and this write has none.

**Fix.** "theirs" fails with `InvalidArgument` for a write without a recording, and asks for a force or a discard.

**Rejected.** Running each statement alone for the listing would show rows that the device never saw.

**Test.** `conflicts/k687_failed_recording_lists_no_row`.
