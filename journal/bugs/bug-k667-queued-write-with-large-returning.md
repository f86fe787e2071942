# K667: a queued write that returns over 1 MiB of rows can never commit

Status: fixed

**Found by.** An independent test of the Node.js and Python packages, at release 0.4.0.

**How it shows.** An offline `UPDATE ... RETURNING *` of 3,000 rows returns its 1.5 MB, and is queued. The servers refuse it with
"the result exceeds max_output_bytes". They do so again after "mine" and after a force, so it can only be discarded.

**Promise.** W24 and C1. A write with too many changed pages is refused on the device, while the application still has its data.
This limit is checked only after the write was confirmed.

**Cause.** `check_server_limits` in `crates/client/src/sql/write/checked.rs` checks only the changed pages. The server counts
every returned row against `max_output_bytes`, in `crates/executor/src/run/step.rs`, although the device has those rows.

**Fix.** An exchange lists the scripts whose outcome no call awaits, in the optional field `unawaited_indexes`. If the rows of such a
write exceed the limit, the node runs it again without returning them, and sets `is_truncated`. A `checked` write still compares
their digest. A recording returns no rows at all. The limit stays for a call that waits: it has its data, and may need the rows.

**Rejected.** Refusing on the device misses a write that has no run there, and one that 0.4.0 has queued. Truncating for every
write would let an online `DELETE ... RETURNING` commit and lose its rows.

**Cost.** One byte for each queued script in its request, and a second run of such a write. With a node or a device of 0.4.0, it is still refused.

**Test.** `sandbox/queued_write_with_large_returning_never_commits`.
