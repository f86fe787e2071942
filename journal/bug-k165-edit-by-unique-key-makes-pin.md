# K165: an edit by a unique key makes a pin unreadable

Status: open

## Found by
A model tester of the replica and outbox.

## Symptom
An edit by a partial, expression or UTF-16 unique key makes its pinned query unreadable.

## Cause
The trace of a pin skips partial and expression indexes, and decodes keys as UTF-8.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `device/edit_by_unique_key_makes_pinned_query_unreadable`.
