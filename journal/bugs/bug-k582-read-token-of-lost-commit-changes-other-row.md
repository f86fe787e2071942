# K582: a read token from a lost commit lets an edit change another row

Status: fixed

## Found by
An independent, model-run test of the backup.

## Symptom
A restore lost the commit that had inserted job 2, and another job got that rowid. An edit with the old token committed on it, because the
selected columns were equal.

## Cause
A token named its snapshot by LSN alone. The server searched the key lists after that LSN of another history.

## Fix
A token's basis has its volume id. If its snapshot is not in the volume's [lineage](../decisions/lineage.md), every row that it read counts
as replaced, and the write gets `Conflict`. A resolution that accepts a row drops it from the basis. A token of 0.4.0 has no id, so the time
of its query decides which histories it may be from.

## Rejected
- Checking a later token from the last shared LSN: the lost commits may have replaced a row that the restored volume still has.
- `VolumeRecreated` for the write: applications already read again after `Conflict`, and can resolve it.
- Refusing each token without an id above the last shared LSN: devices of 0.4.0 could never use a token on a recovered volume.

## Cost
A token is 18 bytes longer for each query with rowids, and a program of 0.4.0 cannot parse its text. A token of 0.4.0 in a `strict` write is
not checked, since pages carry no time.

## Tests
`recovery/read_token_of_lost_commit_changes_other_row`, `recovery/read_token_continues_in_shared_history`.
