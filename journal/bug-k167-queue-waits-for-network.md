# K167: queueing a write waited for the network

Status: fixed

**Found by.** A model tester of the browser package, at release 0.2.0.

**How it showed.** `queue` took a whole timeout after a tab was resumed. So did `queue_script` behind another thread's
`strict` or `retry` write.

**Cause.** The tab marked the call as resent, and the owner asked the servers first. The other thread held the writer
lock across the network.

**Fix.** The owner knows which calls have started (K121). A queued write takes the writer lock from an online `execute`
after 2 s, which then runs again behind it (`engine/writer.rs`). It still waits for an interactive transaction, a
`reserve` write or a resolution.

**Cost.** A preempted write repeats its local run, also one that was only slow. After three preemptions it keeps the
lock. A write that is queued beside a `retry` write can now be blocked by its stale attempt.

**Tests.** `browser/browser_queue_waits_for_network_after_resume`, `browser/queue_script_waits_for_network`, and
`queued_write_precedes_a_strict_write_that_waits_for_pages`.
