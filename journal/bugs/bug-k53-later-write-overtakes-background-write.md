# K53: a later write overtakes a background write

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A later write overtakes a background write that it depends on. An acknowledged value is overwritten, or a deleted row stays.

## Cause
A missing dependency key counted as independence. A write without a local run has no keys, and names in the SQL miss views and
triggers.

## Fix
Each write is compiled, and stores the columns that it can read and write. It overtakes only if they are disjoint in both
directions. Unknown accesses overlap with everything.

## A second cause
The simulation's `single-writer` seeds still conflicted behind a background write, about 1 in 100. A request waits only for the
last write in flight. If that one had overtaken the background write, a dependent write could reach the server first and commit.
A request now waits on the device while a background write is in flight before another.

## Cost
Requests are not pipelined during that time. One compilation per write. An insert into the background write's own table waits.

## Attempts that failed
The first version missed USING and NATURAL joins, constraints that link two columns, and `WITH ... UPDATE OR REPLACE`, as a model
checker of the fix found. It also made the DELETE of a child wait for an unrelated new parent, which an existing test of the
extension showed.

## Tests
In `testing/cases/`: `outbox/background_write_overwrites_later_write`, `outbox/background_write_is_overtaken_by_dependent_write`,
`outbox/later_write_overtakes_background_write_of_its_row`, `outbox/query_through_view_overtakes_background_write`,
`outbox/join_using_overtakes_background_write`, `outbox/constraint_dependent_write_overtakes_background_write`.
`dependent_of_a_background_write_follows_it_while_an_overtaking_write_is_in_flight` has the second cause.
