# K293: a join between two writes is not checked

Status: fixed

Found by a model tester of the clients, in the extension. A recovered offline COMMIT invoiced an old rate.

**Cause.** Such a query was compared only in the first and the last state, which need not reach the same rows.

**Fix.** Unless it only filters one table, it is compared by its named columns in all rows.

**Cost.** More reads are listed, and always if such a table is large or not resident.

**Tests.** `extension/read_between_writes_is_not_checked`.
