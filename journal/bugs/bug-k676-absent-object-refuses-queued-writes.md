# K676: an object that is absent for a moment finally refuses valid queued writes

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0.

**How it showed.** A restored cluster was still copying its pages, and the directory of the backup was empty for a moment. A valid queued write ended as `refused`, with "object ... is missing from object storage".

**Cause.** The node reported the write as undecided with `Corrupt`, and a device cancels a write after that. `Corrupt` meant both an inconsistent database and a failure of storage.

**Fix.** For the writes of an exchange, the node converts `Corrupt` to `Unavailable`, unless SQLite has reported it. That also covers devices of 0.4.0. Pages of a request that do not decode are `InvalidArgument`.

**Cost.** A write that needs a lost object stays queued until the object is repaired.

**Test.** `recovery/unmounted_backup_refuses_queued_writes`.
