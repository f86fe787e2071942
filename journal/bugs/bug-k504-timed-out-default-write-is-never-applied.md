# K504: a default write that timed out is never applied, and SQLAlchemy never reports it

Status: fixed

**Found by.** An independent test of the default settings, at release 0.4.0. It also occurs with Django.

**How it showed.** A commit timed out with `is_queued`, so the application did not repeat it. A commit to another table then
refused it. Later transactions succeeded without an error, a warning or a log line.

**Cause.** The entry stayed `strict`, although `checked` is the default of a queued write. The automatic sync of a connection
dropped its report.

**Fix.** An entry records that it is `strict` only by default. If it gets `StaleSnapshot` while no call waits for it, the
device makes it `checked` in place, and the same sync sends it again. It keeps its id and position, and nobody sees that
refusal. Such an entry is sent in an exchange of its own, so later writes are not blocked by the stale attempt. Python logs a
warning for each failed write that an automatic sync finds.

**Rejected.** Calling `retry_write` after the sync: another thread could list the refusal before the retry, the write would
follow later ones, and its dependents would get new ids. Making the write `checked` at the timeout: a large write that no
other commit follows would lose its staged pages, or exceed the limits of a script.

**Cost.** Only after a timeout or a crash: one more round trip if later writes are queued, and up to two more if the write
was stale. The entry has one more tagged field. `submit_script` and `submit` still return `StaleSnapshot`.

**Test.** `python/timed_out_default_write_is_never_applied`, `timed_out_default_writes_commit_in_order_after_another_commit`
and `test_an_automatic_sync_logs_a_refusal_once`.
