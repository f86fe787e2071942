# K278: the interactive shell commits the rest of a failed line

Status: fixed

Found by a model tester of the operator's tools. One line with BEGIN, a credit, a failing debit and COMMIT committed the
credit.

**Cause.** The shell continued after an error, before the user could react.

**Fix.** It skips the rest of the line, as `sqlite3` does. The transaction stays open.

**Tests.** `cli/interactive_shell_commits_rest_of_failed_line`.
