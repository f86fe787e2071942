# K615: one older disk loses a commit after `cluster recover`

Status: fixed, unless the lost node's process has never ended

**Found by** an independent test of the leads of an audit, on release 0.4.0.

**How it showed.** Node 3 took the vote of node 2. After a power loss, machine 1 started on an older disk, and machine 2 returned. Once store 3 counted as dead, both served
without the commits since the recovery.

**Cause.** The recovery's marker had two copies. One was rolled back with machine 1, and a read ignores a dead store.

**Fix.** If both voters are starting and a member is silent, every store must deny the marker. That is not needed if the sync record proves both logs current, since no disk
is then older. A report says so in an optional field. Both voters apply the rule: otherwise the one with the current log would finish, and the other would take it for running.

| Rejected | Reason |
| --- | --- |
| Always ask every store | A restart of two processes beside a dead machine would need an operator, as in the failed attempt of K5 |
| Also ask every store beside a running voter | Each reboot beside a dead machine would halt its shards |

**Limit.** A node that was declared lost while it was frozen or cut off still counts as running.

**Cost.** With `lazypage store` on a dead machine, a power loss of the other two needs that machine or `cluster recover`. Before, they served after `dead_timeout`. On S3 nothing changes.

**Test.** `replication/k05_returning_lost_node_loses_commit`.
