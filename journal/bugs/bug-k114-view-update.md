# K114: a `script` UPDATE of no row of a view commits

Status: fixed

Found by a model tester of `checked` and `script` writes. It committed after a write to a full-text table.

**Cause.** The guard used `total_changes`, which the flush of that table raises.

**Fix.** It uses the hooks' own reports.

**Cost.** None known.

**Tests.** `writes/view_update_of_no_row_commits`.
