# K754: the token of a fork that was deleted before the upgrade opens its successor

Status: open

**Found by** an independent test of the fix of K584.

**How it shows.** Six forks are deleted or purged on 0.4.0. After `finish-upgrade`, their names are created for another customer. The old token reads three of the six.
It is refused on the name of a volume that was no fork.

**Promise.** K584, and "Reused names" in security.md, whose only exception is a successor that was created before cluster version 5.

**Cause.** Before version 5, a fork's name is recorded in `deleted_names` of its parent's shard. A creation asks only the name's home shard.

**Proposed fix.** At version 5, let each shard send the digests of its `deleted_names` and the names of its deleted volumes to the home shards once.
Or ask all shards in a creation.

**Case.** `upgrade/k754_token_of_earlier_fork_opens_successor`.
