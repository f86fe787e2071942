# K359: a trigger's copies of random keys block a later edit

Status: fixed

Found by a model tester of the fix of K322, which caused it. That fix stays, since K322 changed wrong rows. A `script` write inserts over 64 rows with random
keys, and a trigger logs each beside a value that another device changes. An edit by such a key is `Blocked`, although the key committed as shown.

**Cause.** The digest of the unlisted copies covered all values of the trigger's rows, and every later write counted as naming them.

**Fix.** The digest uses the same identity as a listed row (K358). If all values of a column are copies from another table, only a write that reads that
column names them, as for a listed copy.

**Cost.** A recording keeps the hashes of up to 65,536 stored values. The replica's state has one more kind of name, `UnlistedCopies`.

**Test.** `rowids/copied_random_keys_block_edit`.
