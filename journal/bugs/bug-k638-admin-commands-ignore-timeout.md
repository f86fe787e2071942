# K638: admin commands ignore `--timeout` while S3 fails

Status: fixed

**Found by** an independent test of backups, on release 0.4.0. With `--timeout=5s`, `import` and `volume undelete` ended after 60 s, and `gc` and `volume fork` ran for over 90 s.

**Cause.** Each `KeepAlive` defers a call's timeout, and the node sent those while the S3 client retried a put, or while the request waited for a flush that did.

**Fix.** The node fails such an attempt with `Unavailable` and the cause, once its probe of the storage has a lasting fault. So does an overdue put, if a probe of one byte
then takes 20 s. The client retries until its own timeout, also one of release 0.4.0.

**Rejected.** Letting only progress frames defer the timeout. A long flush sends none, and neither does a node of release 0.4.0.

**Limit.** A node needs about 10 s to notice an outage, or 30 s if only puts fail. A shorter `--timeout` ends that late.

**Test.** `storage/admin_commands_ignore_timeout_in_outage`.
