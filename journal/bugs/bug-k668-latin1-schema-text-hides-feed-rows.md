# K668: One byte that is not UTF-8 in a schema makes every commit `malformed`

Status: fixed

## Found by
An independent, model-run test of the change feed.

## Symptom
An imported file had a Latin-1 byte in a comment of one CREATE TABLE. Every commit, also to other tables, was `malformed` and listed no row.

## Cause
The reader of `sqlite_schema` accepted only UTF-8 for each name and statement.

## Fix
Statements are compared and sent as bytes, and the client's SQLite parses those. So a default has its stored bytes.
Only a commit that would list such a name or statement is `malformed`, because the feed has those as strings.

## Rejected
Replacement characters in the output: a default or a name would be listed with another value.

## Cost
The import of such a file is not complete, so the reader exports it. A client of 0.4.0 marks the commits of that one table as `malformed`.

## Tests
`feed/latin1_schema_text_hides_all_rows`.
