# K322: a random key that was not drawn just before its row commits on another row

Status: fixed. What remains belongs to K63: a key of a small range, and a computed key without 8 consecutive digits that a later write states only within another value or in part.

## Found by
A model tester of the core.

## Symptom
A queued `script` write shows a 16-byte random key, and the next write changes another row by it. The key came from a materialized subquery, an earlier
statement or CREATE TABLE AS. A computed key also failed in the first row of a VALUES clause with several, and if the later write stated it in a JSON array.

## Cause
A row's hash covered how many numbers its statement had drawn, which says nothing about a number that was drawn earlier. A copy of a key and a row of
CREATE TABLE AS had no name, and a computed key had no fragment.

## Fix
A random name is valid only if the commit has stored the same value in the same row. An outcome has a hash of the row's identity with each assigned
value, and for the rows after the first 64 a digest of each column. That replaces the count of draws. A copy names its row for a write that reads its column, unless that
is a foreign key. The rows of a CREATE TABLE AS that follows a random number are read back, and identified by their values. The last 8 digits of a number in a
computed value are a fragment, if the run with another seed lacks them.

## Cost
For a write that draws a random number, an outcome has 4 bytes for each value of a listed row, up to 32, instead of 4 or 8 for the row. Columns from the 32nd
on share a hash. The replica's state has one more kind of name, `CopiedFragment`. If a column of more than 64 rows mixes random numbers with data that
another device has changed, the next write is refused, whatever it names.

## Tests
`rowids/random_key_is_drawn_before_its_row`, of whose 22 checks 10 failed before.
