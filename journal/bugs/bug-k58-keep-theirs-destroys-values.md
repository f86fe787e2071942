# K58: KeepTheirs destroyed the other device's values

Status: fixed

**Found by:** A model tester of the device's replica and outbox.

**How it showed.** If a conflict had any `Assigned` row, KeepTheirs was ignored for its `SideEffect` rows. The commit overwrote
their value through an upsert, a trigger or ON DELETE SET NULL, deleted a row with a value in an added column, or dropped their
rows. A blocked `script` write of the same cell committed over KeepTheirs and Values.

**Cause.** Each kind of side effect had its own exception, and the final comparison of values was skipped whenever the conflict
had a `script` write or a write that had not run.

**Fix.** `conflict/verification.rs` examines every change of every resolved statement, whatever made it. The planner first leaves
out the delete, upsert, REPLACE or DROP that would change a kept value. If a trigger or view of a remaining change does so, the
call fails with `InvalidArgument`. A blocked `script` write runs in the rebase. If it touches a chosen value, it is recorded as
a `checked` write there and edited like one.

**A counter is not overwritten.** Refusing every changed cell would make KeepTheirs fail on any schema with a counting trigger.
If a trigger adds to their number what it added on the device, their contribution stays, so that is allowed.

**Not done.** A statement that restores their value after the trigger would avoid the refusal, but breaks derived columns.

**Found by the simulation's `resolutions` workload.** A choice for a whole row did not reach a later write. That write replaced a
value of a row that both devices had inserted, or inserted a row again that was to stay deleted. Both follow the choice now.

**A modification time is not overwritten either.** The first fix refused KeepTheirs if a kept change fired a trigger that sets `updated_at`. The verification now
accepts a column in which triggers store only the time, since that time must date the kept change. The planner leaves out the same changes as before.

**Cost.** KeepTheirs for all rows fails if a kept change fires another trigger that assigns a listed column. That includes a time that depends on another column, such as
`closed_at`. `PerRow` with KeepMine for that row succeeds.

**Tests.** The cases `conflicts/k58_theirs_is_refused_with_timestamp_trigger`, `conflicts/keep_theirs_destroys_their_values` and `conflicts/blocked_script_overrides_resolution`, and
`crates/cli/tests/client/conflicts/results.rs`.
