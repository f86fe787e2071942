# K514: `sql --mode script` prints no RETURNING rows inside BEGIN

Status: fixed

**Found by** an independent test of the outbox, on release 0.4.0.

**How it showed.** The shell committed an INSERT with RETURNING, printed no row, and exited with 0.

**Cause.** Such a transaction runs only at its COMMIT. The connection marks the statement's rows as unknown, and the shell ignored that mark.

**Fix.** The shell fails the statement and rolls back, as for a SELECT after such a write.

**Test.** `cli/script_mode_omits_returning_rows_inside_begin`.
