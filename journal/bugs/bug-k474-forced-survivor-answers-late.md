# K474: a forced survivor did not answer within 10 s

Status: open, probably a slow disk

At commit 52c49ac7, the control of `recovery/forced_survivor_never_serves_with_new_machines` failed once in a full run of the cases.
After `cluster force`, the survivor and two empty machines with the lost ids were started. The first read failed with "no progress within
the timeout of 10s". The logs were deleted with the case's directory, so it is not known whether the cluster would have recovered.

The control alone did not fail in 552 further runs of the same build, 480 of them 40 at a time on 12 cores. The slowest read took 4.5 s.
The case is unchanged. The runner now keeps and prints the servers' logs of a case that fails.

**Forced interleavings.** 200 runs started the three machines up to 1.5 s apart, and paused each up to twice for up to 1.2 s. Every read was
answered within 1.5 s of the last start or resumption. 120 further runs gave each fsync a random delay of up to four times the mean, at a load average of 100 to 400:

| Mean delay of an fsync | 5 ms | 50 ms | 100 ms | 200 ms | 400 ms |
| --- | --- | --- | --- | --- | --- |
| Median time to the first read | 0.9 s | 1.5 s | 2.5 s | 3.9 s | 7.7 s |
| Maximum | 4.1 s | 5.4 s | 5.3 s | 7.4 s | 10.0 s |

No run halted. The time grows as about 18 fsyncs in sequence, so a disk that takes 0.4 s for each gives the reported failure. That
this happened in the original run is not shown.
