# K528: with an FTS5 trigger, `theirs` discards an edit that was not listed

Status: fixed

## Found by
An independent test of a field-service company's week.

## Symptom
The tablet set `status` and `resolution`, and the office set `description`. The conflict listed only a blob of `job_fts_docsize`. `theirs` discarded both values. A used part was lost in the same way, when its trigger lowered a stock that the office had refilled.

## Cause
The index's changes were compared as whole documents, although they derive from the content row. And a conflict without an assigned row listed only the differences, while `theirs` discarded the whole write.

## Fix
- The server and the listing skip a full-text index with external content, if the statement changes an ordinary row and does not name the index. Devices still record it, for nodes of release 0.4.0.
- A conflict without an assigned row lists every change that `theirs` discards, with the new cause `discardable`. The token covers those rows.

## Rejected
- A separate list of discarded changes: an application that shows `rows` would still not show them.
- The cause `failed` for them: applications take it as a sign that `mine` cannot work.
- Skipping a trigger's writes to a full-text table that stores its content: that table can hold the only copy of a value.

## Cost
An exhaustive match on the cause needs one more branch. A resolution by row has an element for each discardable row. The comparison looks for the index only after a digest has differed.

## Tests
`conflicts/keep_theirs_discards_edit_of_other_indexed_column`, and `conflicts::discards` in the client tests.
