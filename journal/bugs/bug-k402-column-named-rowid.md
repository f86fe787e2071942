# K402: an ordinary column named `rowid` counts as a unique key

Status: fixed

Found by a model tester of the extension's fixes. An offline `UPDATE ... WHERE rowid = 5` was recovered without a conflict, although another device had inserted a second match.

**Cause.** The name `rowid` was listed as a unique key of each table with a rowid, so the write's matches were not compared.

**Fix.** It is listed only if no column has that name.

**Cost.** None.

**Test.** `extension/column_named_rowid_counts_as_key`.
