# K368: an offline COMMIT misses a new match if a unique index has another collation

Status: fixed

Found by a model tester of the clients. `WHERE email = 'a@x'` on a NOCASE column did not conflict with another device's new 'A@x'.

**Cause.** An equality on a unique key counted as matching one row, although the key was BINARY.

**Fix.** That holds only if the column's collation is BINARY or the key's. Otherwise the WHERE clause is compared like any other.

**Cost.** None known.

**Test.** `extension/match_ignores_index_collation`.
