# K172: a closed replica stays locked

Status: fixed

Found by a model tester of field use. After Python's `Replica.close`, the directory stayed locked until another thread's
call timed out.

**Cause.** A running call holds the replica. So did every `Subscription` and `Transaction` object, without a timeout.

**Fix.** `close` takes the replica offline, which ends the waits for the network, closes all such objects through one
type, and waits for the running calls. It fails if a call still runs after 30 s.

**Tests.** `python/closed_replica_stays_locked_during_sync` and `python/closed_replica_stays_locked_by_handles`.

Closing the objects in turn waited for one that another's transaction blocked (`python/close_waits_for_blocked_connection`).
Polling them was then starved by consecutive calls (`python/close_is_starved_by_busy_connection`), which now fail.
