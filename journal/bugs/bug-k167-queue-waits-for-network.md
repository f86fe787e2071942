# K167: queueing a write waited for the network

Status: partly fixed. In the native client, `queue_script` still waits for another thread's `strict` write.

**Found by.** A model tester of the browser package, at release 0.2.0.

**How it showed.** `queue` took a whole timeout after a tab was resumed. So did `queue_script` behind another thread's
`strict` or `retry` write.

**Cause.** The tab marked the call as resent, and the owner asked the servers first. The other thread held the writer
lock across the network.

**Fix.** In the browser, the owner knows which calls have started (K121).

**Failed attempt.** In commit 063d084, a queued write took the writer lock from an online `execute` after 2 s, which then ran
again behind it. A model tester showed that this reverses two edits of one device, so the newer value is silently lost, and
that it blocks writes beside a `retry` write. The old bug is only a delay, so that part was undone. A fix must keep the call
order: it could store the queued write behind a placeholder for the waiting one.

**Tests.** `browser/browser_queue_waits_for_network_after_resume` passes, and `browser/queue_script_waits_for_network` is
expected to fail. `browser/preemption_reverses_edits` and `browser/preemption_blocks_retry_write` guard the next attempt.
