# K359: a trigger's copies of random keys block a later edit

Status: open. No attempt was made

Found by a model tester of the fix of K322, which caused it. That fix stays, since K322 changed wrong rows. A `script` write inserts over 64 rows with random
keys, and a trigger logs each beside a value that another device changes. An edit by such a key is `Blocked`, although the key committed as shown.

**Cause,** by reading. The digest of the unlisted copies covers all values of the trigger's rows. It could use `source_hash`, or else `key_hash`.

**Test.** `known/k359_copied_random_keys_block_edit`.
