# K165: an edit by a unique key makes a pin unreadable

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
An edit by a partial, expression or UTF-16 unique key makes its pinned query unreadable.

## Cause
The trace of a pin skips partial and expression indexes, and decodes keys as UTF-8.

## Fix
The trace looks each pinned row up with the expressions and the WHERE clause of the index's definition, and decodes keys in the
database's encoding.

## Cost
One more lookup for each pinned row and such index, within the same page budget.

## Tests
In `testing/cases/`: `reads/edit_by_unique_key_makes_pinned_query_unreadable`.
