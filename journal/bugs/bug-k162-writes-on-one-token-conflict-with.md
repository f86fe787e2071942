# K162: writes on one token conflict with each other

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A device's writes on one read token conflict with each other.

## Cause
A write overtook one whose token it changes. A write without a local run had no successor token, and neither had one whose token's
pages were missing, or a retry.

## Fix
K53's accesses include the token's queries. An entry without a successor is marked. The next replay that can run it stores the
successor, and gives it to the later writes on that token. Until then those are not sent, and the replica does not move.

## Cost
The sync after such a write first fetches its pages of the old snapshot, which takes at least one round trip.

## Attempts that failed
Fetching the pages of an online write covered neither offline writes nor a failed fetch. Computing every successor before its
write was sent made a write on early rows wait for their pages, as `write_based_on_early_rows_conflicts_only_if_they_have_changed` showed.

A model tester then found a regression: the successor was computed only by the call after the acknowledgement, so a pinned query could be
unreadable offline. The waiting call now does that. It also found false conflicts beside a sync on another thread, after a write that fails only
on the device, and after 256 writes on one token.

## Tests
`writes_on_one_read_token_have_no_conflict`. In `testing/cases/`: `reads/pinned_query_is_unreadable_after_write_on_token`,
`writes/write_on_token_conflicts_during_sync`, `writes/token_has_wrong_successor`, `writes/writes_on_one_token_conflict_with_each_other`,
`writes/writes_on_one_token_conflict_after_a_page_miss`, `outbox/background_write_conflicts_with_the_write_that_overtook_it`.
