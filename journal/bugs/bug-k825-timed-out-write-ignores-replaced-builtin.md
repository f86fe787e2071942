# K825: a timed-out write runs on the server without the application's replaced function or collation

Status: fixed

**Found by** an independent test of the clients. Release 0.4.0 has the fault only after `retry_write`.

**How it showed.** A connection replaces `lower`, `like` or NOCASE, and names no mode. Its commit times out, and another device commits. The next sync sent the write as `checked`,
and the server ran the built-in function. That corrupted an index, stored a duplicate key, or committed on an outdated read.

**Cause.** The check for the application's definitions ran only if the mode at the call was not `strict`. A recorded `strict` write can become SQL later: by that conversion,
a retry, a resolution or a force.

**Fix.** On a handle that replaces a built-in, a `strict` write that uses a definition, in its statements or its token, is stored as unrecorded. Only its pages are ever sent,
and `force_write` refuses it. It keeps its SQL for the listing.

**Rejected.** Dropping its script: its token would lose its successor, and the outbox its SQL.

**Cost.** On such a handle, each `strict` commit compiles its statements once more. A refused write of this kind can only be discarded.

**Limits.** A write that release 0.4.0 has queued is not marked.

**Case.** `python/k825_timed_out_write_ignores_replaced_builtin`.
