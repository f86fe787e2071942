# K446: a scan of an index overtakes a background write of its column

Status: fixed

**How it showed.** `INSERT ... SELECT id FROM job INDEXED BY job_by_rank LIMIT 1` passed a background update of `rank`, and copied another row (P7).
The lead named INDEXED BY, but the planner chooses that index without it too.

**Cause.** The authorizer reports only the columns that the SQL names. The columns of a scanned index decide the order of the rows.

**Fix.** The device reads the compiled program and its triggers. Each column of a scanned index counts as read, also within an expression.
A search for the words INDEXED BY would have missed the planner's choice.

**Limit.** The plan is that of the device's snapshot, without parameter values. SQL defines no order for such a query, so a server may choose another plan.

**Test.** `outbox/index_scan_overtakes_background_write`. All 4 checks fail on 0.3.0.
