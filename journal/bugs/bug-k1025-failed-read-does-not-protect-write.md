# K1025: a read that fails before a connection's first write does not protect that write

Status: fixed, up to the limits below

**Found by** an independent test of the connectors.

**How it showed.** A transaction caught the error of a query on malformed JSON, and stored a default. That overwrote the valid value which another device had stored in between.

**Cause.** The write is based on the tokens of the earlier reads, and a failed query has none.

**Fix.** The write transaction first repeats those queries. One that succeeds on a newer snapshot is a conflict. One that fails again is recorded, as after the first write.

**Limits.** It covers the last 64 failed reads, and not `script` mode or the reads before `run_transaction`. The servers compare only a failure on the data, and not one of compilation.

**Test.** `python/failed_read_does_not_protect_write`.
