# K883: on slow storage, an import, `gc` or undelete never succeeds

Status: fixed

**Found by** an independent test of the fix of K638, which had caused it.

**How it showed.** With 6 s for each request to S3, each attempt was cancelled after 1 s.

**Cause.** The cancellation used the readiness probe, which fails after 5 s.

**Fix.** A probe waits up to 60 s for a late answer. A request is cancelled only if none has arrived in the last 10 s.

**Rejected.** Confirming the fault with a further probe of 20 s, which would delay the error in a real outage by that much.

**Test.** `storage/slow_reads_cancel_import`.
