# K259: `mine` renumbers a key that a trigger chose

Status: fixed

## Found by
A model tester of applications.

## Symptom
The total of day 20270108 committed under 20270109.

## Cause
A trigger's insert always counted as SQLite's choice (see K228).

## Fix
The trigger's INSERT is parsed like the application's, and a replay decides if that does not. A trigger's row that shares the
rowid which SQLite chose for its statement still follows that row.

## Cost
One more run of a transaction with such a trigger.

## Tests
`key_chosen_by_trigger_is_renumbered`.
