# K782: the promise check does not know the refusal of a superseded resolution

Status: fixed, in the checker

## Found by
One of four runs of the promise check on a loaded machine, with seed 1.

## Symptom
`UnexpectedError/InvalidArgument` for two resolutions: "would overwrite job.status, which a later write of this device may have assigned".

## Cause
This is inferred from the code, since the history was not kept. The first call took 4.9 s, on the volume that the operator deletes and restores.
A queued write whose pages cannot be fetched counts as assigning every column that it can write, so `mine` is refused until a sync
([superseded-assignments.md](../decisions/superseded-assignments.md)). The checker accepted that refusal only for a retry.

## Fix
It accepts the refusal if, after one of the conflict's writes, the replica has made a write that assigns the named column. The history does not show which writes
had unknown accesses, so it requires no common row. The first version accepted any later write. An independent review showed that this was wider than the cause.

It does not also require that the later write is undecided, with no sync since. `Assignments::unlisted_parts` keeps the columns of a write without a complete
recording after its commit, for as long as a write has failed. So that rule would reject a refusal that the design permits.

## Test
The self-test accepts such a history. It requires a violation if the other write is earlier, of another replica, or assigns another column or table.
