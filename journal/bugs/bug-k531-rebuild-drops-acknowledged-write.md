# K531: a rebuild deletes an acknowledged write from the outbox without naming it

Status: fixed

## Found by
An independent test of the outbox, with generated programs.

## Symptom
All nodes lost their disks before object storage had a commit. After `cluster rebuild`, the device's reset deleted the only copy of that write.

## Cause
`detach_from_volume` removed committed entries. The restore of a backup already listed them.

## Fix
They stay as `Unknown`, like queued writes.

## Rejected
Retrying them automatically: the volume may be an unrelated one of the same name.

## Cost
After a volume is replaced, the outbox also lists the commits since the last sync.

## Tests
`outbox/rebuild_drops_acknowledged_write_without_report`.
