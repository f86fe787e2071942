# K739: "mine" lets an older write's trigger overwrite a newer commit

Status: fixed for an INSERT trigger that stores a constant or a copy; open for lookups, conditions on stored rows and other triggers (`conflicts/k739_trigger_with_lookup_overwrites_newer_commit`, see K925)

**Found by** an independent test of the fix of K526. Release 0.4.0 has the fault too. `superseded-assignments.md` lists it as a limit, but the guide does not.

**How it shows.** A trigger copies each new event's status to its job. One event is refused, and a newer one commits. "mine" gives the job the older status.

**Promise.** Only a force lets a device's older assignment replace its newer one. "The newer value then stays, whichever side you keep."

**Cause.** `check_overwritten_cells` reads only the primary changes.

**Fix.** `TriggerAssignments` classifies each column that the schema's triggers store: chosen, a timestamp, or derived from the current rows. If the run of a resolved
write replaces a newer value with a copy, an added UPDATE stores the newer value again. If that UPDATE fires the same trigger, "mine" fails. `retry_write` fails
where it would need such an UPDATE.

**Rejected.** Neither was built. Failing for every trigger would refuse "mine" on each table with `updated_at`. Restoring every cell would leave a sum or a counter without
the older write. A second run of the statement does not tell the two apart: it changes no sum after an UPDATE.

**Cost.** One query of `sqlite_schema` for each listing or resolution beside a newer write. The added UPDATE fires triggers. A blocked `script` write whose trigger changes
a cell of a newer write stays blocked when its cause is retried, and needs a retry of its own.

**Cases.** `conflicts/k739_trigger_of_older_write_overwrites_newer_commit`, and `conflicts/k739_resolution_matches_order_of_trigger_writes`, which compares seven triggers with plain SQLite.
