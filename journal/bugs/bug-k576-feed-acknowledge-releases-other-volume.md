# K576: `feed acknowledge` releases the commits of another volume

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
A volume was deleted and created again between `feed consume --no-acknowledge` and `feed acknowledge`. The new volume's first commits were never delivered.

## Cause
The command paired the LSN with the id that the name had at the time of the acknowledgement.

## Fix
Without `--id`, the LSN must be unambiguous by the rule of [K583](bug-k583-feed-continues-on-another-history.md). Otherwise the command fails with `VolumeRecreated`.

## Rejected
- Requiring `--id` always: it breaks scripts on names that were used once.
- Refusing only while two namesakes have unread commits: a repeated acknowledgement would still reach the new volume.

## Cost
A name that was used before needs `--id`. The check knows only the reuse that the cluster has recorded.

## Tests
`feed/acknowledgement_skips_commits_of_successor`.
