# K232: A rewritten statement lost its collation and conflict clause

Status: fixed

**Found by:** A model tester of the clients and connectors.

**How it showed.** KeepMine overwrote two rows if a key's collation differed from its column's. An UPDATE OR ABORT was silently
ignored in a table with ON CONFLICT IGNORE.

**Cause.** The replacement compared the key under the column's collation, and had no conflict clause.

**Fix.** It uses the collations of the primary key's index, and the original statement's clause.

**Test.** The case `conflicts/keep_mine_rewrites_statement_with_other_semantics`.
