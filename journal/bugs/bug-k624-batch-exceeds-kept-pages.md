# K624: valid queued writes are finally refused because they share an exchange

Status: fixed

**Found by** an independent test of the node's limits, on release 0.4.0.

**How it showed.** After a DELETE of 290 MB, one-row UPDATEs got a recorded `LimitExceeded`. So did the last 7 of 40 UPDATEs of the same 8 MB.

**Cause.** `keep_changes` counted superseded versions, and freed pages at their full size. `run_write` returned its limit as the error of the script.

**Fix.** The session counts only the newest version of each page, and no bytes of a freed one. At the limit, the remaining writes stay undecided with `LimitExceeded`. The device then records them itself, and sends them again.

**Rejected.** Only leaving them undecided: the next exchange has the committed writes in its prelude, and reaches the limit again.

**Cost.** Above 256 MiB of distinct changed pages, the device downloads the pages of those writes. A device of 0.4.0 cancels the first such write instead.

**Test.** `sandbox/outbox_batch_exceeds_kept_pages`, `sandbox/writes_above_kept_pages_commit`.
