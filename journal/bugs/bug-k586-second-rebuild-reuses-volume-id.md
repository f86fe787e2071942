# K586: a second rebuild from one copy reuses the volume id

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
A bucket's copy was rebuilt twice. A device of the first cluster synced with the second without an error, and mixed both histories.

## Cause
The new id was derived from the old id and the next generation, which both rebuilds shared. Two restores of one backup shared it once in
4,096.

## Fix
From cluster version 5, a shard's generation stores the cluster's id, and the derivation includes it. A later rebuild reads it from the
checkpoint, so it still recognizes the volumes that an interrupted one has adopted.

## Rejected
- A random id: a repeated rebuild must recognize a volume that it has adopted and that was purged since.
- A random generation: it has only 24 bits.

## Cost
18 bytes in each checkpoint.

## Tests
`recovery/second_rebuild_reuses_volume_id`.
