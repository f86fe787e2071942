# K686: a DELETE after the refusal of a copy removes its source

Status: fixed, except for a `script` write that also depends on the current rows (`outbox/k686_relative_script_loses_its_copy`)

**Found by** reading the code, while K519 was fixed.

**How it showed.** A copy of a draft is refused. After that sync, the application deletes the draft. A force of the copy then inserts no row, and succeeds.

**Cause.** A write that begins after a refusal is blocked only by the rows that it names.

**Fix.** Beside a failed write, the ledger stores what each applied write can change among that write's sources. The first force then keeps the expectations of the statements
that have a query. If they differ, the write is listed again, and "mine" stores the copied values. A second force drops all expectations.

**Rejected.** Blocking the DELETE until the refusal is reported would stop a server for ever from changing a table that a killed worker has copied from. Storing the recorded
rows at the force would keep a computed number that has caused the refusal.

**Cost.** Sources are compared by column. If the device has changed any row of the source, and another commit has changed the statement's result, the write needs two forces.

**`script` writes.** They have no expectations that a force could keep. If the source may have changed, the device cancels each retry and the first force, so the write is listed again.
"mine" pins the recorded rows, and sends a `checked` write. Such a write needs a resolution even if the later write has changed another row of the source.

**Limits.** A script with an aggregate, a `bind`, an increment or a search by subquery runs again as a whole. Pinning such scripts lost increments: K955, and
`conflicts/k731_mine_drops_script_with_subquery_or_trigger`. A write has one mode, so it cannot pin one statement and leave another unchecked.
A `script` write that never ran on the device has no rows to pin.

**Tests.** `outbox/k686_delete_after_refused_copy` and `outbox/k686_force_of_copy_after_change_of_its_source`. For `script` writes: `outbox/k686_script_copy_after_delete_of_its_source`
and `outbox/k686_resolution_of_script_copy`.
