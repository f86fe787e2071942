# K52: A provisional rowid could be forced onto another row

Status: fixed

**Found by:** A model tester of the operator's tools.

**How it showed.** Under 0.1.0, a device inserted a row, and updated and deleted it by its provisional rowid. After the upgrade, the
DELETE could be forced, and removed another device's row.

**Cause.** The conversion examined only direct requirements, and 0.1.0 did not store those that others implied.

**Fix.** It examines all earlier uncommitted entries and the write's own rowid guards. A write with a number that follows raw pages
cannot be forced either. In an outbox that 0.2.0 has converted, it follows the requirements transitively.

**Cost.** Some writes that name no such rowid can only be discarded and written anew.

**Test.** The case `upgrade/upgrade_forces_provisional_rowid_onto_another_row`.
