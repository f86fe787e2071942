# K616: a clock correction ends the deferral of deletes

Status: fixed, for deferrals that begin at cluster version 5

**Found by** an independent test of the leads of an audit, on release 0.4.0.

**How it showed.** Disk images started for a drill with clocks that were 8 days behind. When the clocks were corrected, the images deleted their original's objects.

**Cause.** The end of the deferral was a Unix time.

**Fix.** The topology stores the remaining time. The metadata group's leader subtracts its own monotonic time every 10 minutes, at most 5 s for each reading.

| Rejected | Reason |
| --- | --- |
| Each process counts 7 days from its own start | A cluster that is restarted weekly would never delete |
| Each shard counts by its own clock | A command and a stored field for each shard, and no single end to report |
| Also count a deferral of release 0.4.0 anew | That release leaves an expired deferral in the topology, so each upgrade would defer deletes for 7 days |

**Cost.** A deferral is longer by each outage, and by up to 10 minutes for each change of that leader. One commit of the topology every 10 minutes.

**Tests.** `recovery/k01_clock_jump_ends_deferral`, `deferral_lasts_for_its_duration_of_leadership`.
