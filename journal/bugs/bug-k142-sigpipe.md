# K142: a closed HTTPS connection kills the host with SIGPIPE

Status: fixed

## Found by
A model tester of assumptions about POSIX and SQLite.

## Symptom
The sqlite3 shell died when a proxy closed a connection during an upload.

## Cause
`writev` has no MSG_NOSIGNAL, and only Rust and Python programs ignore the signal.

## Fix
The client's network threads block it. The host's own threads are unchanged.

## Cost
None.

## Tests
`transport/closed_https_connection_kills_host_with_sigpipe`.
