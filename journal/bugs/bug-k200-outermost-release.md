# K200: the RELEASE of an outermost savepoint does not commit

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
SAVEPOINT, INSERT, RELEASE and `close` lost the row in the DB-API. `sqlite3` keeps it.

## Cause
The savepoint lay within the implicit transaction.

## Fix
As in `sqlite3`, a SAVEPOINT before the first write begins the transaction. It does not after `autocommit = False`, or
under an ORM, whose rollback must include its nested transactions.

## Cost
A program that relied on `rollback` after such a RELEASE must set `connection.autocommit = False`.

## Tests
`test_write_results.py` and `test_sqlalchemy.py`.

## Follow-up
The first fix had a regression. A RELEASE that committed nothing discarded the earlier reads, so a later write was not
based on them. They now stay. The case is
`extension/release_discards_earlier_reads`.

A RELEASE that committed a write still ended the reads before its SAVEPOINT. Those now stay until `commit` or `rollback`,
with the results that they have after that write. So each such RELEASE runs them again, and a loop that reads outside its
savepoints should call `commit`. The cases are `extension/k200_release_of_write_discards_earlier_reads` and
`extension/release_keeps_earlier_reads_without_false_conflict`.

A model tester found that a kept read failed every later write if its table had been dropped, or if it used `random()`.
Such a read now ends with the RELEASE: `extension/release_keeps_read_of_dropped_table`.
