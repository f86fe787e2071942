# K249: an online call behind a queued write gets `NotResident`

Status: fixed

**Found by** the simulation's `single-writer` workload, in about 1 of 50 seeds, and then by a check of the promises on real processes.

**How it showed.** An online `strict` write or read failed with `NotResident`, or with "a strict write cannot follow a queued SQL
write". The second message made `seen_writes` fail now and then without any fault.

**Causes.** Each of them left a write outside the snapshot, which the call then had to replay without its pages.
1. A sync that was requested while every write was in flight could be served before them.
2. A sync ends if the servers keep leaving a write undecided. Only the public `sync` reported that.
3. A transaction whose view could not be completed continued on the partial one, and dropped the network's error.

**Fix.** Such a sync is repeated once, after the outcome. In the other two cases the call returns the network's error.

**Cost.** One more round trip if a sync overtakes a write.

**Tests.** `sync_includes_a_write_that_was_in_flight_when_it_was_requested`. No workload of the simulation accepts `NotResident` from
an online call any more; the `sql` workload had counted 20 in 120 seeds.
