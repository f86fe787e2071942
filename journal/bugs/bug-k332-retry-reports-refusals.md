# K332: `lazypage_retry` marks every refusal as reported

Status: fixed

Found by a model tester of the clients. After the retry of an unrelated write, a DELETE by a refused insert's rowid removed another device's row.

**Cause.** The function listed the outbox for its own use.

**Fix.** It looks up its one write with `find_write`, which marks nothing. No other binding lists the outbox without returning it.

**Cost.** None known.

**Tests.** `extension/retry_hides_other_refusal`.
