# K235: a long script gets the expiry of the server's snapshot

Status: fixed

Found by a model tester of the core. With a short retention, long `script` writes on a busy volume raised
`SnapshotExpired`.

**Cause.** The run before the turn passed on the expiry of its own view.

**Fix.** The script then runs during its turn, when the head stays.

**Cost.** None known.

**Tests.** `sandbox/long_script_gets_expiry_of_servers_snapshot`.
