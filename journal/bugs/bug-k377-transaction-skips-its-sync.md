# K377: a transaction skips its sync

Status: fixed

Found by a model tester of the clients. A read returned an older value after SQLAlchemy's `pool_pre_ping`, and in the extension after a sync had failed.

**Cause.** The ping's `SELECT 1` began the transaction, and took its sync. The extension forgot the need for a sync when one started.

**Fix.** The dialect's ping runs no statement. An engine with `module=lazypage` gets that ping with its first `connect()`.
In the extension, only a sync that began after the request and has succeeded serves it.

**Cost.** During an outage, each transaction after `SQLITE_BUSY_SNAPSHOT` fails until the replica syncs or is set offline.

**Test.** `extension/transaction_skips_its_sync`.
