# K240: The upgrade dropped the guard of a predicted rowid

Status: fixed

**Found by:** A model tester of the operator's tools.

**How it showed.** Under 0.1.0, an application read `max(id) + 1`, inserted, and updated that id. After the upgrade, the UPDATE
vanished or changed another device's row.

**Cause.** The conversion dropped `rowid_guards`, and considered only the rowids that a read had shown.

**Fix.** A write whose guard is in the inserted range of an uncommitted earlier write is refused, and cannot be forced.

The first version also refused a second edit of a committed full-text row, since 0.1.0 counted its update as an insert
(`upgrade/upgrade_refuses_second_edit_of_full_text_row`).

**Test.** The case `upgrade/upgrade_drops_guard_of_predicted_rowid`.
