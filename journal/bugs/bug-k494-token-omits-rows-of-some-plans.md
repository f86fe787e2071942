# K494: a read token omits the rows of several query plans

Status: fixed

**Found by** an independent test of the patched SQLite.

**Symptom.** A write that was based on a token deleted another customer's ticket, which had taken the rowid and had equal selected values.

**Cause.** The token took its rowids from the cursors at the result instruction, and from result columns that are rowids. That missed the
unmatched rows of RIGHT and FULL JOIN, automatic indexes, virtual tables, index entries with an overflow page or an unparsed cell, and each
sorted query that had UNION anywhere in its text.

**Fix.** The code generator makes each SELECT report its rowids. [token-source-rows.md](../decisions/token-source-rows.md) has the design,
the options and the cost.

**Tests.** `rowids/token_omits_rows_of_some_query_plans`, and `token_has_the_source_rows_of_every_plan`.
