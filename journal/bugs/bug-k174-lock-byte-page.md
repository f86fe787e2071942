# K174: at exactly 1 GiB, a missing page gives SQLITE_CORRUPT

Status: fixed

## Found by
A model tester of assumptions about POSIX and SQLite.

## Symptom
An offline query through the extension reported corruption.

## Cause
The added page that stands for all unknown ones was SQLite's lock-byte page.

## Fix
That page number is skipped.

## Cost
None.

## Tests
`reads/unknown_page_is_the_lock_byte_page`.
