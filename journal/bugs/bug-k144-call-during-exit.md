# K144: a write during the exit of a thread or process aborts it

Status: fixed

## Found by
A model tester of assumptions about POSIX and SQLite.

## Symptom
SIGABRT in an `atexit` handler or a pthread key's destructor.

## Cause
The VFS's environment and the zstd contexts were thread-local values that had been destroyed.

## Fix
Each has a fallback for that state, so the write commits.

## Cost
The last error of such a call is not freed.

## Tests
`extension/call_during_thread_exit_aborts_process`.
