# Leads that have no case

Model testers and fixers reported these while they checked K290 to K359. None has been minimized or fixed.

| Area | Observation |
| --- | --- |
| Outbox | A write with a supplied id that names a void rowid is discarded before a sync. No error is shown, and a later DELETE by that rowid removes another row (K324; 12 of 12). |
| Outbox | By reading: the retry of an undated refused write is dated to its copy's first sync, so another copy's retry can expire before it. `void_rows` keeps 1,024 names. |
| Resolution | `theirs` commits a completion that is in one write with the claim that it read, or whose read is listed without a key (K305). |
| Resolution | In `strict` mode, `theirs` after UPDATE, REPLACE and UPDATE of a deleted row commits the REPLACE's value. |
| Resolution | A key that is changed and changed back is listed as deleted, and `theirs` drops uncontested edits. |
| Resolution | `mine` repeats without end after `get_or_create` on two devices, and after a `strict` delete and reinsert of a replaced row. |
| Resolution | A supplied total commits while a trigger's copy of it stays (K219). A force is refused if a child's rowid is taken (K299). |
| Extension | An offline COMMIT that swaps UNIQUE values cannot be queued. |
| Servers | Simulation `operations`, seed 1043 near `141ec600`: leadership alternates without end. |
| Servers | `volume list` can fail in a storage outage after a rebuild (K298). A rebuild before the first upgraded start loses the revocations of 0.1.0. |
