# K237: a write was resent after another tab had discarded or resolved it

Status: fixed

**Found by.** A model tester of the clients and connectors, at release 0.2.0.

**How it showed.** After a takeover, a blocked tab's discarded `strict` write overwrote another device's value. A
resolved `checked` write threw `Conflict`, and committed.

**Cause.** The resent call ran as a new write. The servers keep no record of `StaleSnapshot`, so discarding such a write
left its id unused.

**Fix.** A resent call never runs again (K121), and follows the write's retry. In every client, discarding a write with
a supplied id and an unrecorded refusal cancels it on the servers.

**Cost.** One cancellation in the next sync.

**Tests.** `browser/browser_resends_write_that_another_tab_resolved`, and
`discarded_stale_write_with_a_supplied_id_is_never_applied`.

**Changed test.** The stress test repeats a discarded write under its id. It failed once when that id had already been supplied,
which this fix refuses, as the manual promises. It now accepts that one error right after its own discard. A first version
accepted it only for a second repetition, and failed again: first submissions supply ids too.
