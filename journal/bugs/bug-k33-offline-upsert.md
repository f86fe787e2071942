# K33: an offline upsert makes pinned tables unreadable

Status: open. No fix gives right answers without the missing pages.

Found by the developers' simulation, and met by a model tester in a technician's week.

**Why no exact fix exists.** Take two volumes that agree in every resident page. In one the key is new, and the upsert inserts
a row. In the other it belongs to a row that is not on the device, which the upsert updates. The pinned query has another result
in each, and the device cannot tell them apart. Even the whole unique index does not suffice, since the update needs that row.

## Attempts
| Option | A new key | An existing key outside the cache |
| --- | --- | --- |
| Never assume (kept) | The table is unreadable until a sync. The write commits. | The same |
| Assume a new key, before `assumed-keys.md` | Shows at once | Reads showed two rows with one key |
| Assume it in pinned tables, with the check of assumed keys | Shows at once, and commits | A wrong row, and then a conflict |
| Pin every unique index of a pinned table | Shows at once | Unreadable. Not built: the case's index has 11 MB, which each device would download and refresh. |

The third was built again, in the commit "Assume that the key of an offline upsert in a pinned table is new", which the next commit
removes. It applied to a `checked` write of an offline replica, and the case passed. Then an existing part with 40 scans was scanned by
`INSERT ... ON CONFLICT DO UPDATE SET scans = scans + 1`. The pinned query showed a new part with 1 scan, under a rowid that never commits.
The sync refused the write although no other device had written. "mine" then stored 41. With a primary key as the target, "mine" stores the
inserted values instead (`upsert_of_a_taken_key_stores_the_value_that_is_listed_as_mine`).

An application uses an upsert because the key may exist. The assumption trades a failed read for a wrong one and a refused valid write.

An application that prefers that trade can make it: if its lookup of the key gets `NotResident`, it runs a plain INSERT.

**Tests.** `reads/k33_offline_upsert_hides_table` is expected to fail.
`offline_upsert_shows_for_a_pinned_key_and_is_never_guessed_for_another` guards the next attempt.
