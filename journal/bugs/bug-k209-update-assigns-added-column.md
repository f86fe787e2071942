# K209: an offline UPDATE assigns the defaults of added columns

Status: fixed

## Found by
A model tester of the clients.

## Symptom
After ALTER TABLE ADD COLUMN, an UPDATE of an older row conflicted in the added columns, and `mine` reset the other
device's values.

## Cause
SQLite writes the defaults when it rewrites a record. The comparison took an absent field for a changed one.

## Fix
Short records get their defaults, from a query of one of them, before they are compared.

## Cost
One query per such table.

## Tests
`extension/extension_assigns_default_of_added_column`, and `test_update_does_not_assign_an_added_column`.
