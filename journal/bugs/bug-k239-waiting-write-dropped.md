# K239: a closed tab's waiting write was dropped

Status: fixed

**Found by.** A model tester of the clients and connectors, in Chromium at release 0.2.0.

**How it showed.** A valid `script` write in the write log of a closed tab vanished, while later writes committed.

**Cause.** The next owner ran it on the old snapshot, and dropped every write that failed there.

**Fix.** A `script` write of `execute` is queued without a run, as it would have been sent. Other failures are stored as
refusals (K80).

**Cost.** None.

**Tests.** `browser/browser_drops_waiting_write_that_fails_locally`.
