# K420: BEGIN and ROLLBACK as separate calls succeed and do nothing

Status: fixed

**Cause.** Each call of `execute` is one transaction, and the runner accepted any BEGIN, COMMIT or ROLLBACK within it. Only
`lazypage sql` checked that they match. An ORM's failed transaction therefore stayed half committed.

| Option | Verdict |
| --- | --- |
| Keep a transaction open between calls | Threads and tabs share a `Replica`, so their statements would join it. `Connection` and `begin_write` exist for that |
| Refuse in the runner | A `script` write may not run on the device, and writes that earlier releases have queued would fail |
| **Refuse at each public call, by `TransactionBoundaries`** | Chosen. Every binding uses those calls |

A script may still end its own writes with an unmatched COMMIT or ROLLBACK, since that is honoured. In a transaction of `begin_write`,
an unmatched COMMIT committed nothing, so it is refused.

**Wrong guess.** Complete transactions within one call were assumed to behave as in SQLite. The generated test showed that in
`SAVEPOINT b; INSERT ...; RELEASE b; SAVEPOINT a; ROLLBACK`, the insert was lost. Committing at each outermost SAVEPOINT would check
deferred foreign keys too early for a `Connection`, so that ROLLBACK is refused as ambiguous.

**Tests.** `writes/generated_transaction_control`, and the two cases `*/*_accepts_unmatched_begin_and_rollback`.
