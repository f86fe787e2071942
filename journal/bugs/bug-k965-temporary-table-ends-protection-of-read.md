# K965: with a temporary table, `lazypage_submit` overwrites an unseen commit

Status: fixed, up to the limits below

**Found by** an independent test of the clients. Release 0.4.0 has it too.

**How it showed.** A connection with any temporary object read some rows, and submitted a write for each. From the second one on, they overwrote other devices' commits.

**Cause.** Before each script, the extension compares the temporary names with the volume's schema. That query counted as the application's read of the newest snapshot.
So did a statement that only locks the volume, such as one on `json_each`.

**Fix.** The pages of that query, and the header page, do not count as a read.

**Limit.** SQLite's own reload of a changed schema of several pages still counts.

**Test.** `extension/temporary_table_ends_protection_of_read`.
