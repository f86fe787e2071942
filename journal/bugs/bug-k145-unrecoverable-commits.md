# K145: some queued COMMITs can be neither resolved nor forced

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
`mine` resent stale pages for ever, for an online COMMIT above 1 MiB or with FTS5 that had timed out, and for an offline
one without a changed row. With 20 MB of rows it failed with `LimitExceeded`.

## Cause
Those COMMITs were queued without a script, or with one that no server accepts.

## Fix
An online COMMIT is derived up to the same 64 MiB as an offline one, and fetches the pages that this needs. A COMMIT without rows has a script too. The
script's size is checked at the COMMIT. For pages without a script, `mine` fails and says to discard the write.

## Cost
A large online COMMIT runs its rows a second time on the device, and stores them. An offline COMMIT above the limits of
a script fails.

## Tests
`extension/extension_commit_cannot_be_recovered`, `extension/offline_commit_without_row_changes_blocks_outbox`.
