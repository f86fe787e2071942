# K380: a device that syncs while it is revoked keeps leases

Status: fixed

Found by a model tester of the operator's tools, on four nodes. After about 4 of 10 revocations, `lease list` still showed the device (O27).

**Cause.** A leader without a replica of the metadata group released the leases before its next heartbeat told it of the revocation, and
granted new ones until then.

**Fix.** It refreshes its topology first. A sync that was already running releases its own lease.

**Cost.** One request to the metadata group for each such shard.

**Test.** `security/revoked_device_keeps_lease`.
