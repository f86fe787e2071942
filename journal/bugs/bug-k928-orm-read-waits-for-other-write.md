# K928: in an outage, an ORM's resident read waits for another call's timeout

Status: fixed

**Found by** an independent test of the fix of K557, which caused it. No release has it.

**How it showed.** One write waited for the servers, and `queue` stored a later one. A Kysely read took 5,976 ms with a timeout of 6,000 ms, against 2 ms without the queued write.

**Cause.** A view is a prefix of the outbox, so an isolated read waited for an awaited write that a visible one followed.

**Fix.** Only a `Connection` waits. The JavaScript ORMs and the extension read both writes then, as in release 0.4.0.

**Cost.** Such a read can show a write that is then refused, as it can for any queued write.

**Tests.** `browser/k928_orm_read_waits_for_other_write`.
