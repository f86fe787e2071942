# K750: a read token of 0.4.0 that is made offline after a restore changes another row

Status: open

**Found by** an independent test of the fix of K582.

**How it shows.** A device of 0.4.0 has synced a commit that a backup restore loses. Before its next sync, but after the restore, it reads that row into a form.
It syncs and saves in mode `checked`. The edit commits on another customer's row. A token from before the restore conflicts.
In mode `strict`, the default online, both tokens commit; the file of K582 states that gap.

**Promise.** P8.2, and K582: a token continues only where its history provably does.

**Cause.** `HistoryPosition::is_in_history` ignores each history that ended before the query's time. That time proves nothing for a replica, which answers
from the lost history until it syncs.

**A fix that was undone.** Commit ce3ad60d accepted a token without a volume id only if every history with that name shared its LSN. It closed this bug and K701,
and caused [K1005](bug-k1005-earlier-device-cannot-edit-restored-volume.md), which was worse.

| Also rejected | Reason |
| --- | --- |
| Require a time after the volume's commit at the token's LSN | It passes the case, but the offline read can also follow that commit |
| Require a time after the device's first sync with the new id | It trusts the device's clock. A token can pass to another replica, replicas can share a device name, and a `strict` write of 0.4.0 has no time |
| Move the end of a lost history whenever a replica still presents it | The same gaps, and a refused sync would have to write to the log |
| Compare only the rows that were inserted after the last shared LSN | A lost commit may have replaced an older row |
| Accept a token at the LSN of the write's own snapshot | The lost and the new history can have equal lengths, as in the case |

**Limit.** A token from the lost history and one from the new history can have equal bytes, and arrive in equal requests. The servers must refuse both or neither.
A token of 0.5.0 has its volume id, so upgrading the device is the fix.

**Case.** `recovery/k750_earlier_offline_token_changes_other_row`.
