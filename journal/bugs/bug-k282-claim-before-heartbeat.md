# K282: a new cluster takes itself for a copy

Status: fixed

**Found by** the simulation's `operations` workload, in 4 of 600 seeds. The cluster stored no checkpoint, so a rebuild lacked
its volumes.

**Cause.** A heartbeat confirmed the first addresses only while there was no claim (K1), but the claim could come first.

**Fix.** It also does so while no address is confirmed.

**Tests.** `first_heartbeat_confirms_addresses_also_after_the_claim`.
