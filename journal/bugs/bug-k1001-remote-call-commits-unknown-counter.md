# K1001: a remote call commits 0 for the counter of an earlier call

Status: fixed

**Found by** an independent test of the connectors. It is the mistake of K665, without a replica.

**How it showed.** One remote call inserted a job. The next stored `last_insert_rowid()` in a note, and committed 0.

**Cause.** Only a replica checked whether a script reads a counter before its first write.

**Fix.** The client's remote calls and the HTTP API make the same check, which has moved into the executor. A native client of 0.4.0 still commits 0.

**Test.** `remote/remote_call_commits_unknown_counter`.
