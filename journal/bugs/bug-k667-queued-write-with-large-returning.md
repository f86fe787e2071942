# K667: a queued write that returns over 1 MiB of rows can never commit

Status: open

**Found by.** An independent test of the Node.js and Python packages, at release 0.4.0.

**How it shows.** An offline `UPDATE ... RETURNING *` of 3,000 rows returns its 1.5 MB, and is queued. The servers refuse it with
"the result exceeds max_output_bytes". They do so again after "mine" and after a force, so it can only be discarded.

**Promise.** W24 and C1. A write with too many changed pages is refused on the device, while the application still has its data.
This limit is checked only after the write was confirmed.

**Cause.** `check_server_limits` in `crates/client/src/sql/write/checked.rs` checks only the changed pages. The server counts
every returned row against `max_output_bytes`, in `crates/executor/src/run/step.rs`, although the device has those rows.

**Proposed fix.** For a `checked` write, let the server digest the rows beyond the limit and answer with `is_truncated`. Otherwise
refuse the write on the device.

**Case.** `sandbox/queued_write_with_large_returning_never_commits`.
