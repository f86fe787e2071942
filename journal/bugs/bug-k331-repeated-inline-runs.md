# K331: a cold node repeats a long inline script 128 times

Status: fixed

## Found by
A model developer, from seed 8 of the simulation's `resolutions` workload.

## Symptom
The seed made progress, but was killed at its limit of 300 s of CPU time. No result was wrong.

## Cause
Each page miss repeats an inline run. On a node with a tiny cache, each prefetch script read about 1,300 pages up to 128 times, and
then went to a worker anyway. Only the worker's CPU time bounded that. It excludes the node's own work for the reads, and the
simulation stops that clock.

## Fix
After 16,384 repeated page reads, the remaining scripts of a session go to a worker. The test is unchanged.

## Cost
A long script with many misses can need a worker of the pool earlier.

## Tests
`resolutions_store_the_merge_of_both_devices_in_every_cell`, whose seed 8 took 62 s of CPU time with the fix, including its workers.
