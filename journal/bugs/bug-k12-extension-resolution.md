# K12: resolving an offline COMMIT attaches a 1:1 row to another device's row

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md).

## Found by
Known from the development of 0.2.0, and reproduced by a model tester of the known issues.

## Symptom
A job and a detail row shared an id without a foreign key. `mine` renumbered the job, and left the detail with the other
device's job.

## Cause
The check for an ambiguous number skipped the rowids of other tables.

## Fix
It covers an inserted INTEGER PRIMARY KEY, unless both rows get the same new number, or a foreign key connects the two
tables.

## Cost
Two unrelated new rows with one rowid need `lazypage_retry(id, 1)` if only one of them is renumbered.

## Tests
`extension/k12_extension_resolution`, and `test_table_that_shares_the_rowids_of_another`.

## Second fix: reads
A resolution did not check what the COMMIT had only read. The trace (see K70) now gives each query. What an UPDATE,
DELETE or INSERT reads is converted to a query. Queries before a write of their tables become the script's read token, and
later ones its last statements, so the servers check them and a conflict lists them.

A query that cannot be repeated exactly is replaced by the columns that it names, in all rows of its tables. If those are
not resident or too many, it gets an expectation that no result meets. The conflict then always has a row for that table,
and `mine` accepts it.

Each such query runs once or twice more at the COMMIT, also online. The recovery in the manual resolves fewer conflicts by
itself, and a renumbering can need a second `mine`.

A query between two writes of its tables is compared in the first and the last state, and in the updated rows, but not in
its own state. Pragmas and SQLite's own tables are not compared. A blob handle has no SQL, and SQLite serves it from its
own cache, so the VFS does not see it either.

The tests are `extension/k12_resolution_commits_on_stale_read` and `test_commit_reads.py`. `extension/k12_blob_read_is_not_checked`
shows what remains.

## Independent check
A model tester found two regressions. COMMIT ran each query to its end, although the application had left or interrupted it,
so it could hang: `commit_reruns_unfinished_query`. Each run now has a limit on instructions and bytes. And the recording
itself could fail an offline COMMIT: `offline_commit_is_refused_by_read_recording`.

It also found unchecked reads, which `resolution_misses_reads` covers: by a trigger's UPDATE, an upsert's WHERE, a partial
index, a failed CHECK, a cursor that is open at BEGIN, and of a table that is named like a shadow table. A text parameter with
a NUL is still compared only up to it, since `sqlite3_expanded_sql` cuts it there without a sign.

## Third fix: reads without a statement
SQLite counts page accesses. One between the end of a statement and the start of the next is a blob handle or a backup, and the
transaction then counts as having read every table that the connection has used. So does one that serializes, or that has an open handle at BEGIN.
Pragmas of the header and the schema, and SQLite's own tables, are compared like other queries.

A blob write after BEGIN counts as such a read too. The first version also counted the schema load after BEGIN IMMEDIATE.

The accesses of a stepped cursor hide those of a handle: `extension/k12_blob_read_beside_cursor`.

## Fourth fix: a handle beside a cursor
`sqlite3_blob_open` runs six or seven instructions, so a progress handler with the interval six sees it. It ignores the handles that FTS and R\*Tree open
within a step. If the application has replaced that handler, which a query at the COMMIT shows, any cursor counts as such a read.

The handler runs in every query; a tester measured about 25% more CPU within a transaction, in one run. A later version than 3.40 keeps a statement's
previous row during a step, so a handle that FTS5 or R\*Tree opens after the first row counts too, as that tester saw in 3.54.1. better-sqlite3 omits the callback, and has no blob handles.

The tests are `extension/k12_blob_read_beside_cursor` and `extension/blob_handle_between_steps`. `extension/k12_host_without_progress_handler` shows what remains.
