# K76: a COMMIT that fails for its token stays queued

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
COMMIT failed with SQLITE_READONLY or `TokenExpired`, and committed at the next opening. An application that followed
the manual inserted twice.

## Cause
The bindings and their manuals took the error's kind for the state of the write.

## Fix
An error has `is_queued`, in JSON, Python, JavaScript, Kotlin and Swift. The extension returns SQLITE_IOERR_FSYNC for
every such error.

## Cost
None.

## Tests
`extension/commit_refused_for_its_token_is_applied_later`.
