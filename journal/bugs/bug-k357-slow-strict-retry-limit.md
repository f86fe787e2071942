# K357: a slow `strict` retry is refused for the servers' CPU limit

Status: fixed

Found by a model tester of the fix of K339. After three slow attempts beside another writer, the write is sent as a script, and exceeds 2 s there.

**Cause.** `retry` returned the refusal for a limit of the sandbox, which does not apply to a `strict` write (W24).

**Fix.** After that refusal, the write goes on queueing for reservations under the id of its retry. A repetition of a supplied id with
`retry` follows it there. The servers decide, because a device cannot tell how long they need.

**Cost.** As in K339, the write commits only when the other writers pause. Its result has the derived id. A repetition without `retry` gets the
recorded refusal, as after any other retry; `find_outcome` gives the commit.

**Test.** `writes/slow_strict_retry_exceeds_script_limit`, with a limit that does not depend on the machine's speed.
