# K226: scripts ignore `mode=ro`, and take an ignored pragma for OFF

Status: fixed

## Found by
A model tester of the clients.

## Symptom
`lazypage_submit` committed on a read-only connection. `PRAGMA foreign_keys = ON` within a transaction turned them off
for scripts.

## Cause
The mode was not read, and any assignment of the pragma made SQLite's default count as the application's choice.

## Fix
The functions that write check `sqlite3_db_readonly`. Only an assignment of OFF counts.

## Cost
None.

## Tests
`extension/extension_script_ignores_connection_state`.
