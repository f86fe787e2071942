# K502: in JavaScript, a read uses a snapshot older than the preceding write's

Status: fixed

An independent test found it. An insert failed with UNIQUE, and the next SELECT missed that row in 66 of 300 trials.

**Cause.** A JavaScript read first runs without the network. That run skipped the wait for the snapshot that follows a write's outcome.

**Fix.** That run fails with `NotResident` whenever the Rust client's read would wait, so the second run waits. This covers Node.js and browsers.
Awaiting `finishWrites` was rejected, because every write would wait for its pages, whether or not a read follows.

**Cost.** A read directly after a write can wait for that snapshot. As in Rust, it gives up after 2 s without progress.

**Test.** `browser/node_read_misses_row_that_refused_its_insert`.
