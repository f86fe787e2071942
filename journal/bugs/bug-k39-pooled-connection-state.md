# K39: a pooled connection carries one volume's state to others

Status: fixed

Found by a model tester of the node's front end, and a model tester of `checked` and `script` writes. One volume's
read-only header, or one query with `case_sensitive_like`, made other volumes refuse valid writes.

**Cause.** SQLite keeps the read-only flag for the life of a connection, and the pragma registers a LIKE that is not
deterministic. The pool's key was only the schema.

**Fix.** The key includes the volume, and a connection is not pooled after an error other than a constraint's. Both
states are also fixed at their source, since a device and a busy volume keep their connections.

**Cost.** Each volume opens its own connection and parses its schema; this was not measured.

**Tests.** `sandbox/pooled_connection_stays_read_only`, `sandbox/like_pragma_leaks_to_other_volumes`,
`crates/script/tests/runner/pool.rs`.

**Later.** That cost was about 900 µs per commit in `morning.toml`. Statements on rows now share a connection again, under the
restrictions and the test in [shared-schemas](../decisions/shared-schemas.md).
