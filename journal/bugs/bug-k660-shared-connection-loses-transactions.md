# K660: `runTransaction` on a connection that threads share loses acknowledged writes

Status: fixed

**Found by.** An independent test of the Kotlin bindings, at release 0.4.0.

**How it showed.** Four threads called `runTransaction` on one `Connection`, with a body of two inserts. Of 400 calls, 54 returned
normally with one row or none committed, and 40 did in another run. About 145 failed with `InvalidArgument`. With a
connection for each thread, all 400 committed both rows.

**Promise.** M3, W18 and B1: a call that returns has committed its statements together. `bindings/mobile/src/lib.rs` says that
threads may share objects, and the manual recommends `Dispatchers.IO` without a limit on sharing.

**Cause.** `run_shared_transaction` in `crates/client/src/connection/runner.rs` locks the connection for each step only. Its
test for an open transaction passes between another runner's steps. `begin_attempt`, and the step after the commit, then
roll back the other runner's attempt. That runner's remaining statements join the wrong transaction or commit one by one,
and its `commit` returns `Ok(None)`. Swift has the same code. Python's manual gives each thread its own connection.

**Fix.** A connection records its runner until the call returns, and a second runner fails with `InvalidArgument`. The mobile
binding holds a reentrant lock for each whole call, so other threads' runners and statements wait instead. The body's own
argument bypasses that lock, so the body may use it on any thread.

**Rejected.** One reentrant lock for all handles: a body that passes its argument to another thread, as a coroutine does, would deadlock.

**Cost.** A call that waits 30 s for another thread's `runTransaction` fails with `Unavailable`.

**Test.** `mobile/shared_connection_loses_transactions`, and `connection_refuses_a_second_runner_between_the_steps_of_the_first`.
