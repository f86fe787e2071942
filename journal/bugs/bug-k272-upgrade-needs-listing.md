# K272: an upgrade with two dead stores halts the cluster

Status: fixed

**Found by** a model tester of upgrades. Release 0.2.0 had served in that state.

**Cause.** The claim (K48) and the import of revocations (K40) needed a listing.

**Fix.** A cluster that created the first owner record under 0.2.0 claims by that record alone. If it was never forced, its
topology has every revocation. A rebuilt or forced one still waits, since the two stores may hold the only copies of one.

**Tests.** `upgrade/upgrade_with_two_dead_stores_halts_cluster`.
