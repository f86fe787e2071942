# K489: after `volume restore` repairs a corrupt commit, a device never syncs again

Status: fixed

**Found by** an independent test with disk errors, on release 0.4.0.

**How it showed.** Every sync and read failed with `Corrupt`, and named no write.

**Cause.** `record_entry` returned SQLite's `Corrupt` as a failure of the task. The device repeated it for ever, and the move waited for the recording.

**Fix.** SQLite's own `Corrupt` is a failure of the write, because the pages have matched their checksums. The recording cancels the write, and a replay makes only its tables unreadable. A `Corrupt` from the page source is still repeated (K676).

**Cost.** None.

**Test.** `sync/restored_volume_leaves_device_on_corrupt_snapshot`.
