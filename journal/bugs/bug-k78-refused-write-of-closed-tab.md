# K78: a refused write of a closed tab vanished

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** A tab called `execute` and was reloaded while another tab owned the replica. The servers refused the
write, and no outbox, conflict list or sync report had it.

**Cause.** The owner removed the refused write and then replied, to a tab that no longer existed. A `retry` write, and a
write that failed on the device after waiting in the write log, were lost in the same way.

**Fix.** A write leaves the device as failed only in direct reply to a message of its tab (`src/write.rs`). After any
wait, the failure is kept in the outbox, or stored there, and the reply asks the tab to send the call again. That second
call removes it, or follows the retry if another tab has resolved it meanwhile. A closed tab's write that only lacks the
network is queued.

**Cost.** One more message to the owner for each failed write, and one outbox entry that is stored and removed. A tab
that ends between its second message and the reply is not told, like a process that ends while a call returns.

**Tests.** `browser/browser_refused_write_of_closed_tab_is_dropped`; `bindings/browser/tests/write-calls.test.js` for
the siblings.

**Attempts.** Removing the write when the tab acknowledges the error was rejected by reasoning: a blocked tab would
throw `Conflict` for a write that another tab had resolved. The first version took a stored refusal of the kind
`TokenExpired` for a reason to refresh the token, waited, and so never answered; a new test showed it.
