# K547: an edit ignores the reads of its transactions and batches

Status: fixed

An independent test of the npm package found it. A form was loaded with `batch` or `transaction`, and its save overwrote another device's `cancelled`.

**Cause.** The statements of a transaction returned no read token.

**Fix.** In an edit's transaction, each query also runs on the transaction's initial view, which gives a token. If the transaction writes, its commit runs the
queries on the view after that write, and this token replaces the others. After a rollback, a timeout or a change of owner, the initial tokens stay.
They can cause a needless conflict, but no overwrite.

**Rejected.**

- Repeating the queries after the commit could include another device's commit that the user has not seen.
- Adding the tokens to the write's `based_on` would make a lost race final, where the callback should run again.

**Cost.** A query in an edit's transaction runs twice, or three times if the transaction writes. Other transactions do not change.

**Tests.** `browser/edit_ignores_reads_of_its_transactions`, and the scenario `form-transactions`.
