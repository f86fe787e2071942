# K91: an insert-only token changes R*Tree rows

Status: fixed

Found by a model tester of `checked` and `script` writes. Its UPDATE and DELETE committed, and a permitted token was
refused.

**Cause.** R*Tree compiles its own INSERT during the statement's compilation, which was taken for the target.

**Fix.** Nested compilations are not recorded, and each direct `xUpdate` is checked when it runs. A `submit` token also
cannot write statistics.

**Cost.** None known.

**Tests.** `security/insert_only_token_deletes_rtree_rows`.
