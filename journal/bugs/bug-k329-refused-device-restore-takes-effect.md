# K329: a refused `device restore` takes effect

Status: fixed

Found from a model tester's lead. Before `cluster rebuild`, `device restore` failed because another cluster owned the
storage. After the rebuild, the device was no longer revoked (O13).

**Cause.** The change was committed to the topology before the storage was checked, and then outranked the stored revocation.

**Fix.** The node first verifies that the storage is its cluster's. `device revoke` keeps the old order, so that a device
can be locked out at any time.

**Test.** `security/failed_device_restore_takes_effect`.
