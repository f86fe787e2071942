# K750: a read token of 0.4.0 that is made offline after a restore changes another row

Status: fixed, together with K701

**Found by** an independent test of the fix of K582.

**How it shows.** A device of 0.4.0 has synced a commit that a backup restore loses. Before its next sync, but after the restore, it reads that row into a form.
It syncs and saves in mode `checked`. The edit commits on another customer's row. A token from before the restore conflicts.
In mode `strict`, the default online, both tokens commit; the file of K582 states that gap.

**Promise.** P8.2, and K582: a token continues only where its history provably does.

**Cause.** `HistoryPosition::is_in_history` ignores each history that ended before the query's time. That time proves nothing for a replica, which answers
from the lost history until it syncs.

**Fix.** A token without a volume id follows the rule of a feed position without one. It continues only if every history that has had the name
shares its LSN. Otherwise each row that it read counts as replaced. No time is used, so the rule also covers a `strict` write, whose pages have none (K701).

| Rejected | Reason |
| --- | --- |
| Require a time after the volume's commit at the token's LSN | It passes the case, but the offline read can also follow that commit |
| Require a time after the device's first sync with the new id | It trusts the device's clock. A token can pass to another replica, replicas can share a device name, and a `strict` write of 0.4.0 has no time |
| Move the end of a lost history whenever a replica still presents it | The same gaps, and a refused sync would have to write to the log |
| Compare only the rows that were inserted after the last shared LSN | A lost commit may have replaced an older row |
| `VolumeRecreated` instead of `Conflict` | A program of 0.4.0 answers it by resetting its replica |

**Cost.** A device of 0.4.0 cannot use a read token that has rowids on a volume that was recovered, was imported as a restore, or has a reused name, once
the volume is past the shared LSN. That includes a volume that 0.4.0 has restored. Each such write gets `Conflict` until the device is upgraded. The same holds for
a token of the HTTP API there, until cluster version 5. Syncs, writes without a token, and all other volumes are unaffected.

**Cases.** `recovery/k750_earlier_offline_token_changes_other_row` and `recovery/read_token_continues_in_shared_history`. The second one required that a token of 0.4.0
from after the restore commits. The servers cannot tell it from this bug's token, so it now requires a conflict.
