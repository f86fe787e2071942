# K569: the pool uploads a dead worker's write with another token's table lists

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** With two tokens of one device name, a forbidden write committed, and a permitted one was refused for good.

**Cause.** The owner file had the device and the access level, but no table lists, and a higher level passed.

**Fix.** The file also has the table lists, sorted and in lowercase. An upload needs the same device, level and lists. A file
of release 0.4.0 has no lists, so it keeps that release's rule.

**Rejected.** Accepting a token with more rights: it would commit a write that its author was not allowed to make.

**Cost.** After a change of a server's rights, the writes that its old token has queued need `lazypage sync` on their slot.

**Test.** `python/pool_uploads_with_other_table_lists`.
