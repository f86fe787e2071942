# K158: an HTTPS download does not fail over

Status: open

## Found by
A model tester of the node's front end.

## Symptom
A download over HTTPS does not fail over. An upload whose connection is dropped silently also fails after 30 s, where 0.1.0
continued.

## Cause
A bulk call is not hedged, and stays on the silent connection.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `transport/https_download_lacks_failover`.
