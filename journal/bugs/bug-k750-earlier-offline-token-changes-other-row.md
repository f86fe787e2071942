# K750: a read token of 0.4.0 that is made offline after a restore changes another row

Status: open

**Found by** an independent test of the fix of K582.

**How it shows.** A device of 0.4.0 has synced a commit that a backup restore loses. Before its next sync, but after the restore, it reads that row into a form.
It syncs and saves in mode `checked`. The edit commits on another customer's row. A token from before the restore conflicts.
In mode `strict`, the default online, both tokens commit; the file of K582 states that gap.

**Promise.** P8.2, and K582: a token continues only where its history provably does.

**Cause.** `HistoryPosition::is_in_history` ignores each history that ended before the query's time. That time proves nothing for a replica, which answers
from the lost history until it syncs.

**Proposed fix.** For a token without an id, also require that its time is after the volume's commit at its LSN, and after that device's first sync with the new id.
Or ignore the time, and compare only the rows that were inserted after the last shared LSN.

**Case.** `recovery/k750_earlier_offline_token_changes_other_row`.
