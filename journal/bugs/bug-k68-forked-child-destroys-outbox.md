# K68: the exit of a forked child destroys its parent's queued writes

Status: fixed

Found by a model tester of situations from other systems' bug reports. The file `outbox` was truncated to 0 bytes.

**Cause.** Destructors ran in the child on its outdated copy of the state.

**Fix.** `NativeFile`, through which every replica file is changed, refuses writes and truncations in any process but
the opener.

**Tests.** `python/exit_of_forked_child_destroys_queued_writes`.
