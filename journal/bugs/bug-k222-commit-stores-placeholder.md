# K222: plain SQL commits the placeholder of a sequential table

Status: fixed

## Found by
A model tester of the clients.

## Symptom
After `lazypage_queue`, a child row committed with the negative placeholder.

## Cause
Only scripts were checked.

## Fix
A COMMIT fails if a table gains a record with a placeholder.

## Cost
An online COMMIT that changes the schema or exceeds 64 MiB has no records to check.

## Tests
`extension/extension_commits_placeholder_of_sequential_table`.
