# K357: a slow `strict` retry is refused for the servers' CPU limit

Status: open. No attempt was made

Found by a model tester of the fix of K339. After three slow attempts beside another writer, the write is sent as a script, and exceeds 2 s there.

**Cause.** `requires_strict_mode` ignores the limits of the sandbox.

**Test.** `known/k357_slow_strict_retry_exceeds_script_limit`, which depends on the machine's speed.
