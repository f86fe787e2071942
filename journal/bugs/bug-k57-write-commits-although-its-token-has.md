# K57: a write commits although its token has changed

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
The second write on a read token commits although the token's result has changed.

## Cause
The second write used the first one's successor token, without requiring that write.

## Fix
A write writes the keys of its successor's queries, and uses those of its own token.

## Cost
None. A first write that release 0.2.0 queued has no such keys.

## Tests
In `testing/cases/`: `writes/write_commits_although_its_token_has_changed`.
