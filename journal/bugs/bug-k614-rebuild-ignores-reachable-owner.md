# K614: a rebuild takes over from a running cluster that accepts connections

Status: fixed

**Found by** an independent test of the leads of an audit, on release 0.4.0.

**How it showed.** The owner had a storage outage, so it answered no challenge. `cluster rebuild --old-cluster-is-stopped` succeeded, and the owner's later commits were lost.

**Cause.** Release 0.4.0 deleted the probe of the old addresses (K2), since a refused connection proves nothing. But an accepted one does refute the declaration.

**Fix.** The start markers have the peer addresses again. A rebuild fails if one accepts a connection and belongs to no new node. Unlike in release 0.3.0, an address that
does not answer is accepted, so lost machines need no `--force`.

**Limit.** An owner on a network that the new node cannot reach, as in K2, and an owner whose nodes last started with release 0.4.0.

**Cost.** Up to 6 s more for a rebuild. It needs `--force` if another server has an old address, or if the objects are a copy whose original runs.

**Test.** `recovery/k02_rebuild_ignores_reachable_owner`.
