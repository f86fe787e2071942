# K473: `case_sensitive_like` hides definitions from the runner

Status: fixed

Found by the generated test that compares a pool with new connections.

**Cause.** The runner searched `sqlite_schema` with `LIKE '%virtual%using%'`, under the settings of the connection's last script. With
`case_sensitive_like`, that missed `CREATE VIRTUAL TABLE`. The connection then kept FTS5's cached options between snapshots, and a prefetch
omitted the pages of the commit. The accesses of a queued write missed `UNIQUE`, `NATURAL` and `USING` in the same way.

**Fix.** These queries compare `lower(sql)`.

**Tests.** `virtual_table_is_found_under_case_sensitive_like` in `crates/executor/tests/runner/pool.rs`. The accesses have no test of their own.
