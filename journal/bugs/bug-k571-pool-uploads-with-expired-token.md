# K571: the pool uploads with an expired token although it has a valid one

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** A dead worker's write stayed queued until a request opened its volume again.

**Cause.** The sweeper always chose the client that had last opened the volume, and tried no other.

**Fix.** A sweep tries up to four tokens that have the owner's rights and cover the volume. Tokens that the servers have
refused come last.

**Rejected.** Forgetting a client after `TokenExpired`: the application may still call `set_token` on it.

**Cost.** None.

**Test.** `python/pool_uploads_with_expired_token`.
