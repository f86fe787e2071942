# K739: "mine" lets an older write's trigger overwrite a newer commit

Status: fixed, with the limit below

**Found by** an independent test of the fix of K526. Release 0.4.0 has the fault too. `superseded-assignments.md` lists it as a limit, but the guide does not.

**How it shows.** A trigger copies each new event's status to its job. One event is refused, and a newer one commits. "mine" gives the job the older status.

**Promise.** Only a force lets a device's older assignment replace its newer one. "The newer value then stays, whichever side you keep."

**Cause.** `check_overwritten_cells` reads only the primary changes.

**Fix.** `TriggerAssignments` classifies each column that the schema's triggers store: chosen, a timestamp, or derived from the current rows. If the run of a resolved
write replaces a newer value with a copy, an added UPDATE stores the newer value again. If that UPDATE fires the same trigger, "mine" fails. `retry_write` fails
where it would need such an UPDATE.

**Second fix.** K925 had limited this to copies by INSERT triggers. The newer value is also final if the resolved writes cannot have affected it. `TriggerInputs` has the names that
the triggers of a column read. The compiled accesses of the writes show whether they change one of those. No trigger may write the firing table, and no newer write may have changed a firing row.

Otherwise the trigger's value stays if it is derived: the trigger compares orders, stores another value than on the device, or follows a cell that both writes change. Any other fails closed.

**Wrong guesses.** An equal value in both runs does not show a copy: a maximum and a threshold have it too. So it only decides between a refusal and the trigger's value.
The first version left `UPDATE ... FROM` wrong, which counts as derived, and refused "mine" for a trigger on a listed counter: 5 of 66 checks.

**Limit.** The true order cannot be replayed, since the newer write's SQL is gone. A trigger that reads what the older write changes, and now stores another value than on the device, counts as derived
even if the newer write would have replaced that value. So does one whose query names its own table.

**Rejected.** Neither was built. Failing for every trigger would refuse "mine" on each table with `updated_at`. Restoring every cell would leave a sum or a counter without
the older write. A second run of the statement does not tell the two apart: it changes no sum after an UPDATE.

**Cost.** One query of `sqlite_schema` for each listing or resolution beside a newer write. The added UPDATE fires triggers. A blocked `script` write whose trigger changes
a cell of a newer write stays blocked when its cause is retried, and needs a retry of its own.

**Cases.** `conflicts/k739_trigger_of_older_write_overwrites_newer_commit`, and `conflicts/k739_resolution_matches_order_of_trigger_writes`, which compares seven triggers with plain SQLite.
`conflicts/k739_resolution_keeps_order_of_other_triggers` does so for 20 more.
