# K93: a `submit` token commits an orphan through `defer_foreign_keys`

Status: fixed

Found by a model tester of `checked` and `script` writes. The argument `'0x-1'` discarded violations, and a failed
INSERT after COMMIT kept its row.

**Cause.** The runner parsed the argument differently from SQLite, and kept a statement that was compiled under the
pragma.

**Fix.** It reads the flag from SQLite, and drops its statements at the pragma and at each end of a SQLite transaction.

**Cost.** None known.

**Tests.** `security/submit_token_discards_deferred_violations`, `writes/failed_insert_commits_orphan_row`.
