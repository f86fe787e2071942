# K503: a recovered first write of a browser replica overwrites a later commit

Status: fixed

An independent review of the defaults found it. A tab closed before its first sync. The next tab's sync overwrote a later commit, and listed no conflict.

**Cause.** `recover_script` turned every write of a replica without a snapshot into a `script` write.

**Fix.** Unless the caller has named `script` or `retry`, the write is stored as refused with `NotResident`. Checking it against the first snapshot was rejected,
because that snapshot already has the later commit.

**Cost.** The application must force or discard such a write.

If only the owner has changed and the calling tab still waits, its call starts the write again. Returning the refusal to it failed the test of 50 takeovers.

**Test.** `browser/recovered_first_write_overwrites_later_commit`.
