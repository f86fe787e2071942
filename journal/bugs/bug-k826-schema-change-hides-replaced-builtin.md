# K826: a schema change hides a replaced built-in from the check of `checked` and `script` writes

Status: fixed

**Found by** an independent test of the clients. Release 0.4.0 has it too.

**How it showed.** An application replaces `lower`, and an index uses it. One transaction adds a column and inserts with it, or another device creates the index after this one's last sync.
The insert committed with the built-in function's key, and `integrity_check` failed.

**Cause.** The device compiled each statement on its own view, and skipped one that did not compile there. The server did not know what the writer had replaced.

**Fix.** A script names the replaced built-ins in `replaced_builtins`. Every run but the first of a `strict` write refuses a statement whose program uses one.
The device's earlier check stays, since it also covers read tokens and servers of 0.4.0.

**Cost.** An optional field of `Script`, which a server of 0.4.0 ignores. If it is set, each run lists the names of each statement's program.

**Case.** `python/k826_schema_change_hides_replaced_builtin`.
