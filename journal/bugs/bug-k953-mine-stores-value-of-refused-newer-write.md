# K953: "mine" stores the value of a newer write that is then refused

Status: fixed

**Found by** a review of the fix of K739, which caused it. No release has it.

**How it showed.** A trigger copies each event's price to its job. An event is refused, a newer one is queued, and the device keeps mine. The resolved write restored the
queued price with an UPDATE of its own. That UPDATE outlived a discard of the newer write.

**Cause.** The newer assignments include those of queued writes, whose outcome is not known.

**Fix.** A resolution that would restore the value of a queued write fails with "sync first".

**Cost.** Offline, such a conflict cannot be resolved with "mine".

**Test.** `conflicts/k953_mine_stores_value_of_refused_newer_write`.
