# K1020: writes through `connection.replica` state no `user_version`

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** After `connect(user_version=1)` and `require-user-version 2`, `connection.replica.execute` committed.

**Cause.** Only the connection had the version, because connections with different versions can share a replica.

**Fix.** `connection.replica` is then a handle of the shared replica with that version.

**Test.** `python/replica_of_connection_states_no_user_version`.
