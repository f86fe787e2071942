# K564: a later `connect` ignores its `timeout`

Status: fixed

**Found by.** An independent test of unconfirmed leads, at release 0.4.0.

**How it showed.** A second connection with `timeout=1` waited 8 s, the timeout of the first. Its `refresh_token` was ignored
too.

**Cause.** The connections of a process share a replica, which has the client of the first.

**Fix.** Each pooled connection has a clone of that client with its own timeout and callback. It names that clone in a
thread-local value during each call, since a replica waits only on its caller's thread. The methods of `connection.replica`
still use the first connection's settings.

**Rejected.** Refusing another value, as for `cache_bytes`: that would break programs that work. Passing the timeout as a
parameter: it would change every function between a statement and a wait.

**Cost.** One clone of the client for each call.

**Test.** `python/later_connection_ignores_its_timeout`, and `test_a_later_connection_refreshes_the_token_itself`.
