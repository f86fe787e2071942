# K754: the token of a fork that was deleted before the upgrade opens its successor

Status: fixed

**Found by** an independent test of the fix of K584.

**How it showed.** Six forks are deleted or purged on 0.4.0. After `finish-upgrade`, their names are created for another customer. The old token reads three of the six.
It is refused on the name of a volume that was no fork.

**Promise.** K584, and "Reused names" in security.md, whose only exception is a successor that was created before cluster version 5.

**Cause.** Before version 5, a fork's name is recorded in `deleted_names` of its parent's shard. A creation asks only the name's home shard.

**Fix.** `finish-upgrade` and `cluster rebuild` give each shard the digests in the `deleted_names` of all others. A digest does not reveal its home shard.

**Rejected.** Asking all shards in a creation, which would then fail while any shard has no leader.

**Limit.** A shard keeps 65,536 names. A volume that is created while `finish-upgrade` runs can be missed.

**Test.** `upgrade/k754_token_of_earlier_fork_opens_successor`.
