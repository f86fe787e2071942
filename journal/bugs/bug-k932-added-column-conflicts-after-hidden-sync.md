# K932: a hidden sync of another device's column migration causes a false conflict

Status: fixed

**Found by** an independent test of the fix of K767, which caused it. That fix stays, because it prevents a lost update.

**How it shows.** A hidden sync brings an ADD COLUMN. The next `checked` DELETE gets `Conflict`, and its repetition commits. So does an UPDATE after the drop of an earlier column.

**Cause.** `find_difference` compares the digests of two recordings on different schemas. The server matches columns by name.

**Fix.** If the two recordings differ and a table has other columns in them, the device replays the seen view's recording on its view from before the write.
That uses the server's comparison. An unseen value in the added column still refuses a DELETE.

**Cost.** One more run, in that case only. If the replica moves during the write, the conflict stands.

**Test.** `writes/k932_added_column_conflicts_after_hidden_sync`.
