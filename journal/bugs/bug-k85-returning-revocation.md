# K85: a returning store undoes `device restore`

Status: fixed

**Found by** three model testers, of storage, operations and client histories. A store that had missed the delete
brought the record back.

**Cause.** A restore was the absence of a record.

**Fix.** A restore is a record, and the highest sequence of a device decides. The sequence is a counter in the topology
that each command raises to the Unix time, so it also grows across a rebuild or a rollback.

**Cost.** One small object for each device that was ever restored.

**Tests.** `security/store_outage_undoes_device_restore`, `security/returning_store_revokes_restored_device`,
`security/restored_device_is_revoked_again_by_an_old_store_disk`, `newest_record_decides_whatever_the_order_of_the_puts`.
