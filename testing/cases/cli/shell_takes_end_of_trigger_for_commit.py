"""Input: SQL is piped into the shell. (a) A transaction has a trigger whose first words are
invalid, or follow a missing semicolon. (b) The statement before BEGIN lacks its semicolon, and its
error is not a syntax error. (c) Autocommit writes follow a syntax error, and precede SAVEPOINT and
COMMIT.
Expected: no statement of a failed transaction commits, and the shell continues with others (C39).
6876c5a: (a) the trigger's END counts as COMMIT, so the rest of the transaction commits. (b) BEGIN
is lost, and its statements commit despite ROLLBACK. (c) COMMIT counts as unmatched, and all writes
since the error are discarded. bb9feb3 fails (a) and (b), and passes (c).
"""

from support import Cluster, check_result, exit_with_status, run_lazypage

TRIGGER = "TRIGGER audit AFTER INSERT ON job BEGIN\n  SELECT 1;\nEND;"
INDEX = "CREATE INDEX job_by_name ON job(name)"
ROLLED_BACK = "BEGIN;\nDELETE FROM job;\nROLLBACK;"
INSERT = "INSERT INTO job VALUES ('valve');"


def build_migration(sql: str) -> str:
    return f"BEGIN;\nINSERT INTO archive SELECT * FROM job;\n{sql}\nDELETE FROM job;\nCOMMIT;"


cluster = Cluster("--shards=1")
for name, sql, expected in (
    ("control: valid trigger", build_migration(f"CREATE {TRIGGER}"), (0, 1)),
    ("control: other error", build_migration(f"SELEC;\nCREATE {TRIGGER}"), (1, 0)),
    ("(a) OR REPLACE", build_migration(f"CREATE OR REPLACE {TRIGGER}"), (1, 0)),
    ("(a) missing semicolon", build_migration(f"{INDEX}\nCREATE {TRIGGER}"), (1, 0)),
    ("control: pragma with semicolon", f"PRAGMA foreign_keys=OFF;\n{ROLLED_BACK}", (1, 0)),
    ("(b) pragma", f"PRAGMA foreign_keys=OFF\n{ROLLED_BACK}", (1, 0)),
    ("(b) existing table", f"CREATE TABLE job(name)\n{ROLLED_BACK}", (1, 0)),
    ("control: RELEASE", f"SELEC;\n{INSERT}\nSAVEPOINT a;\n{INSERT}\nRELEASE a;", (3, 0)),
    ("(c) COMMIT", f"SELEC;\n{INSERT}\nSAVEPOINT a;\n{INSERT}\nCOMMIT;", (3, 0)),
):
    volume = cluster.create_volume(
        "CREATE TABLE job(name); CREATE TABLE archive(name); INSERT INTO job VALUES ('pump')"
    )
    result = run_lazypage("sql", volume, "--replica", cluster.create_path(), stdin=sql)
    [counts] = cluster.read_committed_rows(
        volume, "SELECT (SELECT count(*) FROM job), (SELECT count(*) FROM archive)"
    )
    actual = f"exit {result.returncode}; (job, archive) row counts {counts}, expected {expected}"
    check_result(name, tuple(counts) == expected, actual)
exit_with_status()
