# K472: a write that only touches a dropped row in a rolled-back savepoint cannot be resolved

Status: fixed

`lazypage-simulation --workload resolutions --seed 136` fails at commit 72dc8028 with "P7: resolutions do not end". It was the only
failure in 300 new seeds, 60 for each SQL workload.

1. A device queues `REPLACE INTO setting VALUES ('s0', ...)`, which inserts a row.
2. It queues a second write that replaces that row inside a savepoint, and rolls the savepoint back.
3. Another device deletes `s0`. The first write is refused, and the user keeps theirs.

The second write is then refused with "this write names a row that was never inserted: force it or discard it". Its conflict lists
no row, and a resolution queues it again with the same result. Nothing is lost, and nothing wrong is committed. The probable cause
is that its expectations still name the inserted rowid; that was not confirmed.

## Fix
The second write names the key `s0`, which the discard of the first one has voided. A resolution that would queue a void write again now fails with
`InvalidArgument`, and the message says to force or discard it. `theirs` discards it, as before.

## Test
`conflicts::discards::keep_mine_fails_for_a_write_that_names_a_discarded_row` in the client tests.
