# K21: one damaged volume makes its shard `Overloaded`

Status: fixed

Found by the developers, and reproduced by a model tester of the known limits. Commits and `gc` of a healthy volume
failed.

**Cause.** The damaged volume's tail could not be flushed, grew to the shard's limit, and failed every checkpoint.

**Fix.** A volume whose flush finds a base missing or corrupt refuses writes until a flush succeeds. Checkpoints and
`gc` continue without its tail.

**Tests.** `storage/k21_lost_base_blocks_shard`.
