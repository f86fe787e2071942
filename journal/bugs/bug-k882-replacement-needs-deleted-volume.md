# K882: a write with a supplied id fails while a replaced volume's layers are unreadable

Status: fixed

**Found by** an independent test of the fix of K817, which had caused it.

**How it showed.** On an import that had replaced a deleted volume, such a write and the next sync failed in a storage outage, or if the deleted volume had lost an object.

**Cause.** The search of the deleted volume's records needed layer metadata that was not pinned, and passed on every error.

**Fix.** A deleted volume stays pinned while another has its name. Records that are lost for good count as purged.

**Rejected.** `OutcomeUnknown` if they are lost: JavaScript supplies every id, so each write after the repair of a damaged volume would need a force.

**Test.** `storage/replacement_needs_deleted_volume`.

That case once ended with an error whose output was not kept. It passed 16 runs at 8 on one core, and 10 with random pauses of the servers.
A change of leader between its warm-up and its outage does cause an error, since the new leader has no pages. The case therefore waits for the default leader, and turns load balancing off.
