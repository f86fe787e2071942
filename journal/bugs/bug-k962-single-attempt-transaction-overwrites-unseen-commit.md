# K962: a transaction that runs only once overwrites an unseen commit after a hidden sync

Status: fixed, unless its attempt has a reservation

**Found by** an independent test of the fix of K767.

**How it showed.** Kysely's `startTransaction`, a transaction of `LazypageDialect` and an offline `transaction` overwrote a value that had changed since the last read.

**Cause.** Every attempt of a `TransactionRunner` counted as a requested second run.

**Fix.** The first attempt is checked like any write. Online, a runner that may repeat then runs again. Offline, the refusal is final.

**Limit.** A first attempt under a reservation is exempt, as in `strict` mode on a contended volume. Its own sync would refuse it each time.

**Test.** `browser/single_attempt_transaction_overwrites_after_hidden_sync`.
