# K396: a rebuild before the first upgraded start loses the revocations of 0.1.0

Status: fixed by a refusal: such a rebuild requires the list of revoked devices

A lead of a model tester or developer, which a model developer reproduced. Release 0.1.0 revoked a device, all nodes lost their disks, and this
release rebuilt the cluster. The device was no longer revoked.

**Proof.** Release 0.1.0 keeps the revoked devices only in the topology, on the nodes' disks. In the case, no stored object contains the device's name.
A rebuild reads only object storage, which is the same as for a device that never synced. The first upgraded start stores the revocations.

**Fix.** No object has the list, so the operator supplies it with `--revoked-device` or `--no-revoked-devices`. The takeover stores
those records before its owner record, so an interrupted rebuild loses none.

| When to require the list | Verdict |
| --- | --- |
| Always | It refuses ordinary rebuilds |
| If the storage has no owner record | It misses a loss between the upgrade's owner record and its revocation records |
| **If release 0.1.0 created the storage, until the object `owners/complete-revocations` exists** | Chosen. A node stores that object once every revocation has a record |

**Cost.** A cluster that went from 0.1.0 to 0.3.0, and is lost before it has run this release, is asked for the list too.

**Test.** `upgrade/rebuild_of_first_release_loses_revocations`.
