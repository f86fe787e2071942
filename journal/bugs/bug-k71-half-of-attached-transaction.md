# K71: half of a transaction on two databases commits

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
A transaction moved rows into an attached volume. COMMIT failed with SQLITE_BUSY_SNAPSHOT, but the DELETE in the source
was committed.

## Cause
The only guard was the refusal of a super-journal, which SQLite does not use with WAL, `synchronous = OFF`, a journal in
memory, or a main database in memory.

## Fix
SQLite locks every written database exclusively before it commits the first. At that lock, and again at its commit, the
volume fails if another durable database has a write lock and an open journal. If a full cache makes SQLite take the
lock early, an earlier database in WAL mode could commit before the second check, so that lock is refused.

## Cost
A volume that is attached after a database in WAL mode cannot be written after BEGIN IMMEDIATE or EXCLUSIVE, or beyond
its `cache_size` in an explicit transaction. A main file with a rollback journal can no longer be written together with
an attached volume, as the manual always said.

## Tests
`extension/extension_commits_half_of_attached_transaction`, and `test_attachments.py` of the extension.
