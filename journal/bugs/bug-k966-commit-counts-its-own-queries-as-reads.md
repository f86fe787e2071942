# K966: a COMMIT of the extension passes the check of K500 by its own queries

Status: fixed

**Found by** an independent test of the fix of K500. Release 0.4.0 has no such check.

**How it showed.** After a `lazypage_submit`, a plain UPDATE overwrote an unseen commit if it assigned a current value or an unchanged foreign key.

**Cause.** Such a COMMIT runs queries to derive its row changes. Those counted as reads before the check ran.

**Fix.** A transaction on raw pages is checked against what the application had seen when it began, unless the application has run a query in it.
The first version lacked that exception, and an independent test showed that it refused BEGIN, SELECT, UPDATE and COMMIT once.

**Tests.** `extension/commit_counts_its_own_queries_as_reads` and `extension/query_in_transaction_is_no_read`.
