# K580: A migration on a large volume stops the feed

Status: fixed

## Found by
An independent, model-run test of the connectors.

## Symptom
After a table of 2 MB was copied and dropped beside 8 million rows, every read failed with `Unavailable` at a timeout of 2 s.

## Cause
A freed overflow page looked like an overwritten value, so the node hashed every row. It sent no keep-alive frame meanwhile:
the comparison used the whole cooperative budget of its task, so the timer of those frames was never ready.

## Fix
- A page in the freelist of either snapshot is no overflow page.
- The comparison yields without using the budget, and `race_futures` polls its second future without one. That covers every long request.
- A comparison that takes a second leaves the consumer's batch. See [the decision](../decisions/change-feed.md#one-volume-never-stops-the-others).

## Rejected
- New progress frames: the existing keep-alive frames already extend the timeout.
- Hashing only the cells with overflow pages: it still reads every leaf. Not built.

## Cost
A commit with DDL that also overwrites part of a long value still compares all rows. With 8 million rows that took about 17 s in a development build on a loaded machine.

## Tests
`feed/migration_on_large_volume_stops_consumer`, `feed/slow_commit_does_not_stop_others`, `freed_overflow_pages_cause_no_read_of_unchanged_leaves`,
`timer_ends_a_future_that_uses_the_whole_budget`.
