"""Input: a device queues a CREATE TRIGGER, INDEX or VIEW. Another device renames or drops a column
that the definition names.
Expected: (P8.1, W11) the write conflicts.
Fault: it commits. The trigger fails every UPDATE, the view every query, and the UNIQUE index is on
a constant.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, title, status); CREATE TABLE log(body);
    INSERT INTO job VALUES (1, 'pump', 'open')"""
DEFINITIONS = {
    "trigger": """CREATE TRIGGER log_edit AFTER UPDATE ON job
        BEGIN INSERT INTO log VALUES (new.title); END""",
    "index": 'CREATE UNIQUE INDEX job_by_title ON job("title")',
    "view": "CREATE VIEW titles AS SELECT title FROM job",
}
cluster = Cluster()
for kind, sql in DEFINITIONS.items():
    for name, change, is_conflict in (
        ("control: added column", "ADD hours", False),
        ("control: other column", "RENAME status TO state", False),
        ("renamed column", "RENAME title TO heading", True),
        ("dropped column", "DROP title", True),
    ):
        refusals = cluster.run_race(SETUP_SQL, [sql], None, f"ALTER TABLE job {change}").refusals
        check_result(f"{name}, {kind}", bool(refusals) == is_conflict, refusals)
exit_with_status()
