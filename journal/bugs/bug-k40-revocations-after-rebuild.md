# K40: a rebuilt cluster accepts a revoked device after a restart

Status: fixed

**Found by** a model tester of the operator's tools. With one store down, the device read and committed for 45 s.

**Cause.** After a rebuild the revocations were only in object storage, and a node served before it had listed them.

**Fix.** A rebuild, and each process at its start, commits the stored revocations to the topology. The topology says
whether that has happened since the bootstrap, the upgrade or the last force. Until then, a node answers only `cluster
status` and
`cluster recover` before its own listing.

**Cost.** The first start after a bootstrap, an upgrade or a force serves only once object storage can be listed.

**Tests.** `security/rebuilt_cluster_accepts_revoked_device_after_restart`.
