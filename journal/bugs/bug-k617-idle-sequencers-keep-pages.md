# K617: writes to many volumes take three times a node's memory budget

Status: fixed

## Found by
An independent test of the documented limits.

## Symptom
One UPDATE of 1 MB on each of 3,000 volumes took a node to 3,039 MiB, with a budget of 960 MiB.

## Cause
A sequencer pruned the pages of its applied commits only at its next write. An idle one kept them for 10 s, outside every budget.

## Fix
It also prunes after each applied commit and each turn, unless a turn is running. The sequencer itself stays, so no volume becomes colder.
On a busy machine, the case's peak fell from 1,615 MiB at 85 writes/s to 622 MiB at 121.

## Rejected
A limit on the number of idle sequencers: a node of `national.toml` has thousands of active volumes, and the pages are all that is large.
Pruning in the maintenance of each second: a second of a backfill is still hundreds of megabytes.

## Tests
`sandbox/idle_sequencers_exceed_memory_budget`.
