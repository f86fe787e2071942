# K10: A conflict listed a row that only the write itself had changed

Status: fixed

**Found by:** It was a known issue of release 0.2.0. Model testers of the device and of the connectors found the key change.

**How it showed.** A write changed a cell through a view or trigger and then directly, or changed a key and then the row. The row
was listed with a `base` that was never committed, or as deleted. Resolving then failed or dropped the edit.

**Cause.** The current rows were compared with the first direct change of each key, before the write had run.

**Fix.** `merge_changes` follows a row across changes of its key, and takes each cell's base from its first change by anything.
A recording of 0.2.0 lacks the changes of views and triggers, so it can still show the first kind of row.

**Tests.** The cases `conflicts/k10_false_conflict_row_through_view`, `conflicts/changed_key_is_listed_as_deleted_by_them` and
`conflicts/resolution_drops_update_after_key_change`, and `row_is_followed_across_a_change_of_its_key`.
