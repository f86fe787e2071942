# K598: `backup run --once` succeeds, but the newest point lacks earlier commits

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
The marker of `--once` was delayed. A second runner continued the point before it, with the old state of a slow shard. `--once` exited with
0.

## Cause
`add_point` succeeded after a late marker, because it assumed that a later point has later captures.

## Fix
A point that skips a claim and keeps a loaded state is marked as discontinuous, so an expiry by the skipped point spares its objects. A
writer lists again after its marker, and repeats its round unless its point exists and no higher claim is discontinuous.

## Rejected
- Giving up for any higher claim: with three racing writers, none of 90 attempts succeeded for seed 10 of the existing race test.
- Waiting for all shards after a skipped claim: one shard without a leader would stop the backup after each crash.
- Deleting the skipped claim: its writer may have succeeded meanwhile.

## Cost
One listing for each round. A late point can be listed briefly, before a point with an older state of a slow shard. The lag of that point
shows it.

## Tests
`recovery/delayed_backup_point_is_replaced_by_older_state`.
