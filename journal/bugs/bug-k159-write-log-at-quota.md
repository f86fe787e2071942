# K159: a replica at its quota never opened again

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** With a photo in the write log and a nearly full quota, every `openReplica` failed with `Io`.

**Cause.** Opening required moving the log's writes to the outbox, and the log, where a blob takes twice its size, held
the space.

**Fix.** After `Io`, the owner empties the log and queues its writes from memory. Those that still do not fit return to
the log, the replica opens, and new writes fail with `Io` until they fit. Removing a call from the log no longer grows
the file. The format is unchanged.

**Cost.** At an exhausted quota, a tab that is killed while it queues from memory loses those writes, none of which was
confirmed.

**Tests.** `browser/browser_write_log_prevents_opening_at_quota`.
