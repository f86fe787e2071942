# K570: a revoked user's connection reads later commits from another user's cache

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** A revoked user's idle connection read a row that was committed after the revocation.

**Cause.** The pool synced only if the connection continued in another slot. A second user had moved the same slot meanwhile.

**Fix.** It also syncs if the slot's owner or snapshot has changed (K566). After a failure of that sync, the next call syncs
again.

**Cost.** See K566.

**Test.** `python/revoked_connection_reads_later_commit`.
