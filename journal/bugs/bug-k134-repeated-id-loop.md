# K134: a repeated id without a record loops for ever

Status: fixed

Found by a model tester of the storage layer. The leader spun, and never answered.

**Cause.** The sequencer remembered the id, and the lookup did not find its record.

**Fix.** The repeated lookup searches all layers. If that misses an applied decision, its record has expired, and the
write is new.

**Cost.** None known.

**Tests.** `outbox/reused_transaction_id_spins_after_outcome_expiry`,
`outbox/supplied_id_hangs_after_its_outcome_expired`, `outbox/repeated_id_busy_loop`.
