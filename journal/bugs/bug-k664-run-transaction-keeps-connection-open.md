# K664: after `runTransaction`, closing a Kotlin connection does not close it

Status: fixed

**Found by.** An independent test of the Kotlin bindings, at release 0.4.0.

**How it showed.** After one `runTransaction`, an application closes the connection and the replica with `use`. `openReplica` of that
directory fails with `ReplicaLocked`. If the connection is closed within a later BEGIN, nothing is rolled back, and the replica's
other writes fail with `Unavailable`. Both last until the JVM collects garbage.

**Promise.** The binding says that closing a connection rolls back, and that the directory is free once the replica and its
connections are closed (M3, RS1).

**Cause.** `Connection::run_transaction` in `bindings/mobile/src/connection.rs` passes `self.clone()` to the body. UniFFI wraps that
`Arc` in a second Kotlin object, which nothing closes. Swift counts references, so it should be unaffected.

**Fix.** The body gets a handle with a weak reference. It fails with `InvalidArgument` once the connection is closed.

**Cost.** None.

**Test.** `mobile/run_transaction_keeps_connection_open`.
