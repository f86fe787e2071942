# K544: FTS4's `optimize()` answers "Index optimized" and changes nothing

Status: fixed

**Found by** an independent review of release 0.4.0.

**How it showed.** `SELECT optimize(t) FROM t LIMIT 1` succeeded, and a deleted term stayed in the index.

**Cause.** SQLite calls that statement read-only, although its function writes. A transaction without a writing statement discards its pages.

**Fix.** A query that calls `optimize` fails with `Unsupported`, which names the equivalent INSERT.

**Rejected.** Treating it as a write: a `checked` write would have no rows to compare, and the table lists of a token no table to check.

**Test.** `remote/full_text_optimize_is_rolled_back`.
