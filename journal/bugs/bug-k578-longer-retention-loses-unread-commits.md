# K578: A longer retention does not keep a consumer's unread commits

Status: fixed

## Found by
An independent, model-run test of the connectors.

## Symptom
The retention was raised from 4 s to 1 h. `feed list` showed 1 h, and the unread commit expired after 4 s.

## Cause
The command stored the retention, and left the deadlines of the positions. Also, creating an existing consumer without a retention reset it to 3 days.

## Fix
From cluster version 5, the command moves those deadlines by the increase. Without a retention, the client sends the existing one.

## Rejected
`Floor::change_retention`, which also shortens: a reader of 0.4.0 sends 3 days at each start, and would then discard the commits that an operator has just kept.

## Cost
Raising a retention visits each volume of the shard. Creating without a retention takes one more round trip. Before `finish-upgrade`, the old behaviour remains.

## Tests
`feed/longer_retention_loses_unread_commits`, `commit_is_kept_for_the_longest_retention_since_it_was_made`.
