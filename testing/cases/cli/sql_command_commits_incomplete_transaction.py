"""Input: `lazypage sql` reads from a pipe (a) a dump whose producer died, so that it has BEGIN and half
of the rows but no COMMIT, with `-` or with `--json`; (b) BEGIN, a DELETE, a dot command that fails
(`.read`, which was to insert the new rows) and COMMIT; (c) a failed statement in the inner one of two
savepoints with one name, and a DELETE in the outer one.
Expected: (C39) a nonzero exit code, and nothing committed. `sqlite3`, and `lazypage sql` without `-` and
`--json`, roll (a) back. On piped input, an error rolls back its whole transaction.
bb9feb3: (a) commits half of the dump and exits 0. (b) and (c) commit the DELETE, which empties the table.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage
from support.connectors import JOBS_SQL

TRUNCATED_INPUT = "BEGIN;\nDELETE FROM job;\nINSERT INTO job VALUES (101, 'pump', 'open');\n"
NESTED_SAVEPOINTS = (
    "SAVEPOINT a; SAVEPOINT {0}; INSERT INTO; RELEASE {0}; DELETE FROM job; RELEASE a;"
)

cluster = Cluster()
rows_path = cluster.create_path()
rows_path.write_text("INSERT INTO job VALUES (101, 'pump', 'open'), (102, 'roof', 'open');\n")
for name, arguments, text in [
    ("control: no COMMIT, shell", [], TRUNCATED_INPUT),
    ("no COMMIT, -", ["-"], TRUNCATED_INPUT),
    ("no COMMIT, - with over 1 MiB", ["-"], f"-- {'x' * (1 << 20)}\n{TRUNCATED_INPUT}"),
    ("no COMMIT, --json", ["--json"], TRUNCATED_INPUT),
    ("control: failed statement", [], "BEGIN;\nDELETE FROM job;\nINSERT INTO;\nCOMMIT;\n"),
    ("failed dot command", [], f"BEGIN;\nDELETE FROM job;\n.read {rows_path}\nCOMMIT;\n"),
    ("control: savepoints with two names", [], NESTED_SAVEPOINTS.format("b")),
    ("savepoints with one name", [], NESTED_SAVEPOINTS.format("a")),
]:
    volume = cluster.create_volume(JOBS_SQL)
    result = run_lazypage("sql", volume, *arguments, "--replica", cluster.create_path(), stdin=text)
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job")
    is_correct = result.returncode != 0 and rows == [(101,), (102,)]
    check_result(name, is_correct, f"rows {rows}, {describe_exit(result)[:80]}")
exit_with_status()
