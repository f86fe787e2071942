# K339: a slow `strict` VACUUM with `retry` is refused

Status: fixed

**Found by.** The black-box checker of the promises, in one of three runs.

**How it showed.** `VACUUM is allowed only in strict mode`, for a `strict` write (W24).

**Cause.** The fix of K152 sent every write to the server as a script after three slow attempts.

**Fix.** The device first runs it under the server's rules. If they refuse it, or it uses a function of the application, it goes on
queueing for reservations.

**Cost.** One more local run of a slow write. Without an `admin` token, such a write commits only when the other writers pause for its upload.

**Test.** `writes/slow_strict_retry_refuses_vacuum`.
