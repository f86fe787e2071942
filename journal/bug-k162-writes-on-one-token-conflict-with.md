# K162: writes on one token conflict with each other

Status: partly fixed. It remains if the first write is queued offline without one of its pages.

## Found by
A model tester of the replica and outbox.

## Symptom
A device's writes on one read token conflict with each other.

## Cause
A write overtook one whose token it changes, and a write without a local run has no successor token.

## Fix
K53's accesses include the token's queries. An online write with a token fetches its pages.

## Cost
A round trip for such a miss.

## Tests
In `testing/cases/`: `device/writes_on_one_token_conflict_with_each_other`,
`history/writes_on_one_token_conflict_after_a_page_miss`, `history/background_write_conflicts_with_the_write_that_overtook_it`.
