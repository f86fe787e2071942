# K495: the token of a sorted or grouped query lets an edit change a replaced row

Status: fixed

**Found by** an independent review of the defaults.

**Symptom.** Adding `ORDER BY time` to the query of a detail screen removed the check of its row's identity. The write then cancelled
another job. The manual named that limit, but a user cannot see which plan SQLite chooses.

**Cause.** That of K494. After a sort or an aggregation, no cursor stands on the returned row.

**Fix.** [token-source-rows.md](../decisions/token-source-rows.md) has the design, the options and the cost.

**Tests.** `rowids/token_of_sorted_query_misses_replaced_row`, and `token_has_the_source_rows_of_every_plan`.
