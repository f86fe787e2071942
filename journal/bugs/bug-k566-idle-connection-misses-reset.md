# K566: an idle connection returns to older rows without a reset error

Status: fixed

**Found by.** An independent test of unconfirmed leads, at release 0.4.0.

**How it showed.** A volume was replaced by an earlier export while a connection was idle. A second worker took the slot. The
connection's acknowledged row then vanished, and nothing raised.

**Cause.** The pool's entry remembered no volume id or snapshot, and the other worker received the slot's only
`VolumeRecreated`.

**Fix.** The entry remembers its volume id and snapshots when it closes. If it then finds another slot, owner or snapshot, it
syncs and asks the servers whether its snapshot is an ancestor of the head. A restore from a backup that has that snapshot
passes. `rollback`, `commit` and the setters of options no longer open the replica, so a connection pool's rollback cannot
consume the error.

Connections that share an open replica had the same fault: the first one received the error, and the next sync reset the replica for all. The entry now counts the
lost histories of all its openings. A connection whose count is behind fails once, outside a transaction.

**Rejected.** Giving the remembered snapshot to the slot's own sync: a failure would reset a valid slot and its outbox.
Fetching that snapshot: it has usually expired.

**Cost.** A replica whose slot has changed takes up to three round trips when it opens again: the sync, the check and the
release of the check's lease.

**Test.** `python/idle_connection_misses_volume_reset`, `python/k566_each_connection_reports_reset`, and `closed_replica_reports_a_lost_history_once`.
