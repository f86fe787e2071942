# K932: a hidden sync of another device's column migration causes a false conflict

Status: open

**Found by** an independent test of the fix of K767, which caused it. That fix stays, because it prevents a lost update.

**How it shows.** A hidden sync brings an ADD COLUMN. The next `checked` DELETE gets `Conflict`, and its repetition commits. So does an UPDATE after the drop of an earlier column.

**Cause.** `find_difference` compares the digests of two recordings on different schemas. The server matches columns by name.

**Not tried.** Running the seen view's recording in `Verify` mode, on the replica's view from before the write.

**Test.** `writes/k932_added_column_conflicts_after_hidden_sync` fails.
