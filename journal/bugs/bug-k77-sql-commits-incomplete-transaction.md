# K77: `lazypage sql` commits an incomplete or rolled-back transaction

Status: fixed

Found by a model tester of the connectors, and by a model tester who followed other testers' leads. Half of a truncated
dump committed. So did the rest of a transaction after a failed dot command, a repeated savepoint name, or a `#` comment
before BEGIN.

**Cause.** The extent of a transaction was inferred from the connection's state, which a failure changes.

**Fix.** `TransactionBoundaries` takes it from the text alone. Any failure within it skips the rest, and input that ends
within it is rolled back. A statement with a syntax error may have been a BEGIN, so later writes are deferred until a
BEGIN or the end shows that it was not. Stopping at the first syntax error would have been simpler, but the shell
promises to continue.

**Tests.** `cli/sql_command_commits_incomplete_transaction`, `cli/shell_hash_comment_hides_begin`,
`piped_sql_keeps_its_literals_and_commits_no_part_of_a_failed_transaction`.

**Independent check.** A model tester showed that the END of a malformed trigger counted as COMMIT, that other errors
than syntax errors hide a BEGIN, and that the fix took the COMMIT of a SAVEPOINT for unmatched
(`cli/shell_takes_end_of_trigger_for_commit`). All three are fixed.
A second tester showed that recognizing such a trigger by its keywords refused a valid table and missed a misspelling
(`cli/sql_command_misjudges_trigger_boundaries`). Now any failed or skipped statement with a BEGIN in it counts as one.
