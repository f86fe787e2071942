# K515: a queued `strict` VACUUM fails with "allowed only in strict mode"

Status: fixed

**Found by** an independent test of the outbox, at release 0.4.0.

**Cause.** A queued `strict` write is recorded, so that it can be sent as `checked` if its base is stale. VACUUM has no recording,
and shared the error of the other modes.

**Fix.** The error says that VACUUM cannot be queued, and so does the reference. Queued pages would commit only if nobody else wrote
meanwhile, and the later writes would be built on rowids that the VACUUM had changed.

**Test.** `writes/queued_strict_vacuum_is_refused`, which now requires that message.
