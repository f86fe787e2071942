# K811: a rolled-back DELETE hides the origin of a token's row

Status: fixed

## Found by
Seed 20 of the `shared-tokens` simulation, on a build with [another schedule](../decisions/syncs-after-writes.md#a-fetch-that-completes-the-view).
The case shows it without that change, on an ordinary table too. The code is the same in 0.4.0.

## Cause
A token names the own unsynced writes that stored its rows. For each row, `find_row_writers` takes the latest write that has the row's key among its
written keys. `ROLLBACK TO` does not remove keys, so a write that has deleted the row and rolled back is named, and the insert is not.
That write changes nothing, and so has no commit. The server concludes that the token has read a row of an uncommitted write, which another commit has inserted.

The write is refused, so nothing is lost.

## Options
| Option | Verdict |
| --- | --- |
| Name every writer of the key | Rejected by reading. If an own write that replaced the row is refused, the earlier insert would hide that conflict |
| **Remove the written row keys at `ROLLBACK TO` and `ROLLBACK`, as `KeyRecorder` does** | Chosen. The keys stay among the used ones, so the write keeps its own requirements |

## Tests
`rowids/k811_rolled_back_delete_hides_origin_of_token_row`.
