# K474: a forced survivor did not answer within 10 s

Status: open, cause unknown

At commit 52c49ac7, the control of `recovery/forced_survivor_never_serves_with_new_machines` failed once in a full run of the cases.
After `cluster force`, the survivor and two empty machines with the lost ids were started. The first read failed with "no progress within
the timeout of 10s". The logs were deleted with the case's directory, so it is not known whether the cluster would have recovered.

The control alone did not fail in 552 further runs of the same build, 480 of them 40 at a time on 12 cores. The slowest read took 4.5 s.
The case is unchanged. The runner now keeps and prints the servers' logs of a case that fails.
