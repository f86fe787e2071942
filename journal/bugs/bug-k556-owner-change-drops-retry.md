# K556: a change of owner drops a waiting write's `retry`

Status: fixed

An independent test of the browser package found it. The owner tab closed while another tab's write waited, and that write threw `Conflict`.

**Cause.** `recover_script` queued it as a plain `checked` write.

**Fix.** An online write with `retry` is recovered as `retry_on_head` would send it. Running it again after the conflict was rejected, because later writes would overtake it.

**Test.** `browser/owner_change_drops_retry_option`.
