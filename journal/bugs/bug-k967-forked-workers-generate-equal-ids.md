# K967: forked workers generate equal ids for remote writes

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** A parent had created a `Client`, and three forked workers each created their own. An equal remote write was acknowledged three times and applied once.
A different write got `TransactionIdReused`, and `create_volume` failed.

**Cause.** Remote and management calls took their ids from a thread-local generator, whose state survives a fork. Replicas already used the operating system's.

**Fix.** All ids come from the operating system. The client's other uses of that generator choose delays and orders.

**Test.** `python/forked_workers_generate_equal_ids`.
