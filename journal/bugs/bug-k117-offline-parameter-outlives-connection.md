# K117: a closed `offline=1` connection keeps its replica offline

Status: fixed

## Found by
A model tester that followed the leads of other reports.

## Symptom
After a second connection with `offline=1` was opened and closed, the first one's COMMITs were only queued.

## Cause
The parameter set the state of the shared replica.

## Fix
Opening fails if it would give a connection another state than its URI has. `lazypage_set_offline` still switches all of
them.

## Cost
A process cannot mix both kinds of URI on one replica.

## Tests
`extension/closed_offline_connection_keeps_replica_offline`, and `test_attachments.py` of the extension.
