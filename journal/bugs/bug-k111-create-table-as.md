# K111: CREATE TABLE AS commits other rowids

Status: fixed

Found by a model tester of `checked` and `script` writes. A later UPDATE by rowid changed another row.

**Cause.** The new rows were compared as a multiset.

**Fix.** They are compared in order. A write that 0.2.0 recorded keeps the old rule (`Expectation::layout`).

**Cost.** An index that changes the order causes a conflict.

**Tests.** `rowids/create_table_as_commits_other_rowids`.
