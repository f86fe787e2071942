# K396: a rebuild before the first upgraded start loses the revocations of 0.1.0

Status: open. No fix is possible

A lead of a model tester or developer, which a model developer reproduced. Release 0.1.0 revoked a device, all nodes lost their disks, and this
release rebuilt the cluster. The device was no longer revoked.

**Proof.** Release 0.1.0 keeps the revoked devices only in the topology, on the nodes' disks. In the case, no stored object contains the device's name.
A rebuild reads only object storage, which is the same as for a device that never synced. The first upgraded start stores the revocations.

**Test.** `operator/rebuild_of_first_release_loses_revocations`, which is expected to fail.
