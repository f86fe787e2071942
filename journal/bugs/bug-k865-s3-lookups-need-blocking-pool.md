# K865: a full pool of blocking threads stops the S3 client

Status: fixed

**Found by** a review of the servers' bounded pools.

**Cause.** The library resolves names with `spawn_blocking`. The runtime of flushes has 8 such threads. If computations or stalled lookups hold them, no new
connection to S3 opens. A lookup cannot be cancelled, so a silent DNS server would also fill the pool.

**Fix.** The clients of the bucket and of the credential chain use the resolver of the peer connections, which has threads of its own.

**Test.** `name_lookup_needs_no_thread_of_the_blocking_pool`.
