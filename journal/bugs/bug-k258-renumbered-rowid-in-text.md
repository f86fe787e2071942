# K258: a renumbered rowid stays in a text

Status: fixed

## Found by
A model tester of applications.

## Symptom
A later script with the id as text, or with `LAST_INSERT_ROWID()`, committed on the other device's job. A stored JSON document
named that job.

## Cause
The search for the old number covered only whole integer values and a lowercase call.

## Fix
It covers any number within a text or literal, except a part of a word, a date, a time or a decimal fraction.

## Cost
A text that happens to have the number needs `lazypage_retry(id, 1)`.

## Tests
`later_script_keeps_renumbered_rowid` and `renumbering_leaves_rowid_in_text`.
