# K1022: Drizzle and Kysely run a write again on a replaced row

Status: partly fixed

**Found by** an independent test of the connectors.

**How it showed.** Another device deleted job 2, and a new job took that rowid. An increment or a child's insert was refused for that, ran again, and committed on the new job.

**Cause.** The driver hid every conflict of such a statement, and the second run is a `script` write, for which the servers check no row identity.

**Fix.** A conflict states `is_replaced`, and the driver then throws it.

**Remains.** For 1 s after a second run, a table's repeatable writes have no first run, since those would block each other. A first run that fails for another reason hides the replacement too.
The exact fix is a row check for `script` writes. The executor looks up rows only when it verifies a recording, so that needs a change of the servers and their protocol, which was not built.

**Tests.** `browser/orm_runs_write_again_on_replaced_row`. `browser/k1022_contended_write_reaches_replaced_row` is expected to fail.
