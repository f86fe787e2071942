# K386: a row that returns to a used rowid is listed as deleted

Status: fixed by key lists: [row-identity.md](../decisions/row-identity.md). The rest of this file describes release 0.3.0

Found by a model tester of the fix of K342. A queued write gives a row an INTEGER PRIMARY KEY that was used before, and commits. A later
write edits that row, and another device has edited another column. The conflict lists the row as deleted, so `mine` is refused, and
`theirs` drops the edit.

**Cause.** The refusal reports the rowids that were reused since the write's base, without their LSNs. The device cannot tell its own reuse
from a later one by another device, so it accepts only a row whose values are all unchanged. A fix needs those LSNs in the report, and the
LSNs of the device's own key changes in the outbox.

**Test.** `conflicts/k386_own_key_change_lists_row_as_deleted`.
