# K956: "theirs" lets a trigger replace a due date

Status: fixed

**Found by** an independent test of the second fix of K58, which caused it. No release has it.

**How it showed.** A trigger stores `date('now', '+7 days')`. "theirs" replaced the office's listed date without an error.

**Cause.** Any expression with `'now'` and without a column counted as a modification time. A condition in the trigger's WHERE was ignored.

**Fix.** The expression may have only date functions, a format, a cast and the factor 1000. The WHERE clause may only compare stored columns with those of the firing row.
"theirs" fails for any other trigger.

**Test.** `conflicts/k956_theirs_replaces_computed_date`.
