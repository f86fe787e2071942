# K35: the documents contradict each other

Status: fixed

Found by a model reader of the documents, as X1 to X17 of [promises-0.2.md](../results/promises-0.2.md). Pairs of statements
disagreed.

**Cause.** Each behaviour was described in two places, and one lacked an exception.

**Fix.** Each pair was compared with the code.

**Tests.** `writes/k35_documented_sql_behavior` runs X7 to X10. The others have the cases of the bugs that the table
names, or concern wording only.

| Pair | What is true | Does the product break the stronger statement? |
| --- | --- | --- |
| X1 | A copied directory cannot release a lease; a disk image can | Yes: K32, which has no fix |
| X2 | A restart needs no action, unless it is a crash within 6 s of the death | Yes: K20 |
| X3 | An older disk with an empty one is not detected | Yes: K5 |
| X4 | Two copies, unless the cluster has one store | No: one store cannot hold two independent copies |
| X5 | A `read` token's replica refuses a write after an outcome lookup | Yes, of necessity: a token that could store a refusal would not be read-only |
| X6 | Only independent writes pass a background write, and `SnapshotExpired` is no terminal outcome for a supplied id | It did: K53 |
| X7 | A `checked` commit does not move the snapshot, and reads include it all the same | No answer differs, except for other devices' commits, which need a sync (P4) |
| X8 | Temporary tables work within one `strict` script, and not on a connection | No: the texts described different interfaces |
| X9 | A connection stores `journal_mode`, but never WAL or OFF | The same |
| X10 | VACUUM needs `strict` mode | The same |
| X11 | Checkpoints of a large shard are rarer | It did; the documents now give the interval, and K244 bounds it |
| X12 | Failed reads and puts make a node unready; failed listings and deletions are only reported | No: such a node serves every request |
| X13 | A revocation reaches a node with its next heartbeat | "At once" contrasted it with the wait for object storage |
| X14 | Both kinds of write are refused | K31 |
| X15 | The version in `docs/internals/formats.md` | No |
| X16 | The client runs on Windows | No |
| X17 | Keys are created for the owner; the deployment grants the service's own group | No |
