"""Input: (a) valid SQL whose table has the columns `trigger` and `begin`. (b) A piped transaction
with a malformed CREATE TRIGGER, whose first statement ends with CASE ... END or which has a typo.
Expected: (a) commits. (b) commits nothing of the failed transaction (C39).
fd75f69: (a) fails with "no COMMIT follows BEGIN"; bb9feb3 commits it. In (b), the trigger's END
counts as the COMMIT, and the rest of the transaction commits.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage

TABLE_SQL = "CREATE TABLE alarm(trigger TEXT, {} TEXT);\nDELETE FROM job;\n"
TRIGGER_SQL = "BEGIN;\nCREATE {} t AFTER INSERT ON job BEGIN {}; END;\nDELETE FROM job;\nCOMMIT;\n"
CASE_SQL = "SELECT CASE WHEN NEW.id < 0 THEN RAISE(ABORT, 'negative') END"
cluster = Cluster()

for name, arguments, sql, expected_rows in (
    ("control: (a) another column name", ["-"], TABLE_SQL.format("start"), []),
    ("(a) columns trigger and begin", ["-"], TABLE_SQL.format("begin"), []),
    ("control: (b) no CASE", [], TRIGGER_SQL.format("OR REPLACE TRIGGER", "SELECT 1"), [(1,)]),
    ("(b) CASE ... END", [], TRIGGER_SQL.format("OR REPLACE TRIGGER", CASE_SQL), [(1,)]),
    ("(b) a typo in TRIGGER", [], TRIGGER_SQL.format("TRIGER", "SELECT 1"), [(1,)]),
):
    volume = cluster.create_volume("CREATE TABLE job(id); INSERT INTO job VALUES (1)")
    result = run_lazypage("sql", volume, *arguments, "--replica", cluster.create_path(), stdin=sql)
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job")
    check_result(name, rows == expected_rows, f"{rows}, {describe_exit(result)}")
exit_with_status()
