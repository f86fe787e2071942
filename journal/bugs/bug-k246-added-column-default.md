# K246: the default of an added column is parsed by hand

Status: fixed

Found by a model tester of the core. With `DEFAULT '007'`, a queued DELETE removed a row whose added column another device
had set to 7. `DEFAULT 0x10` caused false conflicts.

**Cause.** The runner parsed the text of the DEFAULT clause itself, and accepted any conversion of it.

**Fix.** SQLite evaluates the clause, with the column's affinity.

**Cost.** None known.

**Tests.** `default_of_an_added_column_is_evaluated_by_sqlite`.
