# K880: a rebuild recovers a fork's deletion without the retirement of its name

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes were lost just after a fork's deletion. After the rebuild, a new volume with its name accepted the fork's tokens.

**Cause.** The deletion is in a checkpoint of the fork's shard at once. The name's retirement was only in the log of its home shard.

**Fix.** The exchange of names of K754, which ends each rebuild, has the names of all deleted volumes. At first it lacked those without a commit, which the case uses.

**Test.** `security/rebuild_loses_retired_name_of_deleted_fork`.
