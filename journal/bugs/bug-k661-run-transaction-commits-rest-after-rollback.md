# K661: `run_transaction` commits the rest of a transaction that SQLite has rolled back

Status: fixed

**Found by.** An independent test of the Python and Kotlin bindings, at release 0.4.0.

**How it showed.** The callback inserts a debit, catches a constraint error, and inserts a credit. The error comes from
`RAISE(ROLLBACK)`, `OR ROLLBACK` or `ON CONFLICT ROLLBACK`. The call returns normally, and only the credit is committed, in `strict`
and `checked` mode. In Kotlin, the credit stays even if the body then throws. JavaScript fails with `InvalidArgument`, and
commits nothing.

**Promise.** W18 and M3: the statements of the function commit together, and an exception rolls them back.

**Cause.** `Connection::forward_statement` calls `rollback` after such an error, as SQLite does. That also clears
`Opening::Runner`. Later statements begin a new transaction in Python, and commit one by one in Kotlin and Swift.
`run_shared_transaction` does not notice that its attempt is gone.

**Fix.** Within a runner's attempt, such an error leads to `Phase::Failed`, so later statements and the commit fail. That also
holds after the body's own BEGIN.

**Rejected.** Failing after the body's own ROLLBACK too: Django's `set_rollback` ends a callback in that way.

**Cost.** None.

**Test.** `python/run_transaction_commits_rest_after_rollback`, and `attempt_that_sql_has_rolled_back_commits_no_later_statement`.
