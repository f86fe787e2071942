# K1005: a device of 0.4.0 cannot edit a volume that was ever restored

Status: fixed. No release had it.

**Found by** an independent test of the upgrade.

**How it showed.** Directly after the servers' upgrade, each DB-API transaction of such a device that read a row and updated it got `Conflict`, without another writer. So did its queued edits.

**Cause.** The fix of [K750](bug-k750-earlier-offline-token-changes-other-row.md) refused each token without a volume id on such a volume. Its cost was known, but not that the DB-API sends a token in every such transaction.

**Fix.** That fix is undone. Devices of 0.4.0 must keep working after the upgrade, and K750 needs a recovery, a lost commit and a new row with equal values.
Keeping it for recoveries at cluster version 5 was rejected too: one restore would stop the edits of all those devices.

**Test.** `upgrade/earlier_device_edits_restored_volume`.
