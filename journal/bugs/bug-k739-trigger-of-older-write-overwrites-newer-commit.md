# K739: "mine" lets an older write's trigger overwrite a newer commit

Status: open

**Found by** an independent test of the fix of K526. Release 0.4.0 has the fault too. `superseded-assignments.md` lists it as a limit, but the guide does not.

**How it shows.** A trigger copies each new event's status to its job. One event is refused, and a newer one commits. "mine" gives the job the older status.

**Promise.** Only a force lets a device's older assignment replace its newer one. "The newer value then stays, whichever side you keep."

**Cause.** `check_overwritten_cells` reads only the primary changes.

**Proposed fix.** Let "mine" fail if a trigger assigns a superseded cell other than relatively, as it does for a view. Or restore the newer value after the statement.

**Case.** `conflicts/k739_trigger_of_older_write_overwrites_newer_commit`.
