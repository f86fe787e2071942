# K302: a local rebuild is refused after a dry run and `cluster down`

Status: fixed

Found from a model tester's lead. `cluster rebuild --data-dir` asked to move away the directories that its own dry run had created.

**Cause.** It took the data of any stopped node for that of the lost cluster.

**Fix.** The bootstrap puts a file `pending-rebuild` in each node's directory, and a successful rebuild deletes it. If all nodes
have it, they are started as they are. A directory that is moved back lacks it.

**Test.** `recovery/local_rebuild_follows_dry_run`.
