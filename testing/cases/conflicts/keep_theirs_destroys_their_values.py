"""Input: both devices assign the status of job 1. A second statement of device_a's write would also
destroy another value that device_b has committed. The conflict lists it as `side_effect`, and the
application keeps theirs for every row.
Expected: device_b's value stays. The resolution succeeds, and the outbox ends empty (P8.3, W20). Only
for the value that a trigger overwrites may it fail with InvalidArgument instead (W21).
bb9feb3: the resolution succeeds, and its commit overwrites or deletes device_b's value.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.device import run_resolution

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, last_note);
    INSERT INTO job VALUES (1, 'open', NULL), (2, 'open', NULL);
    CREATE TABLE setting(id INTEGER PRIMARY KEY, name UNIQUE, value);
    CREATE TABLE part(name, job_id REFERENCES job ON DELETE SET NULL);
    CREATE TABLE visit(name, job_id REFERENCES job ON DELETE CASCADE);
    CREATE TABLE draft(body, remark);
    CREATE TABLE note(job_id, body);
    CREATE TRIGGER copy_note AFTER INSERT ON note BEGIN
        UPDATE job SET last_note = new.body WHERE id = new.job_id;
    END;"""
UPSERT = "INSERT INTO setting VALUES (NULL, 'a', '{0}') ON CONFLICT DO UPDATE SET value = '{0}'"
# The name, device_a's statement, device_b's statement, and a query that must return 'theirs'.
SCENARIOS = [
    (
        "control: ON DELETE CASCADE",
        "DELETE FROM job WHERE id = 2",
        "INSERT INTO visit VALUES ('theirs', 2)",
        "SELECT name FROM visit",
    ),
    ("upsert", UPSERT.format("mine"), UPSERT.format("theirs"), "SELECT value FROM setting"),
    (
        "trigger",
        "INSERT INTO note VALUES (2, 'mine')",
        "UPDATE job SET last_note = 'theirs' WHERE id = 2",
        "SELECT last_note FROM job WHERE id = 2",
    ),
    (
        "ON DELETE SET NULL",
        "DELETE FROM job WHERE id = 2",
        "INSERT INTO part VALUES ('theirs', 2)",
        "SELECT name FROM part WHERE job_id = 2",
    ),
    (
        "DELETE of a row with an added column",
        "DELETE FROM job WHERE id = 2",
        "ALTER TABLE job ADD COLUMN remark; UPDATE job SET remark = 'theirs' WHERE id = 2",
        "SELECT remark FROM job WHERE id = 2",
    ),
    (
        "DROP TABLE",
        "DROP TABLE draft",
        "INSERT INTO draft VALUES ('theirs', NULL)",
        "SELECT body FROM draft",
    ),
    (
        "DROP COLUMN",
        "ALTER TABLE draft DROP COLUMN remark",
        "INSERT INTO draft VALUES (NULL, 'theirs')",
        "SELECT remark FROM draft",
    ),
]

cluster = Cluster()
for name, own_sql, other_sql, query in SCENARIOS:
    own_writes = [f"UPDATE job SET status = 'done' WHERE id = 1; {own_sql}"]
    other_sql = f"UPDATE job SET status = 'cancelled' WHERE id = 1; {other_sql}"
    volume, _, outcome = run_resolution(cluster, SETUP_SQL, own_writes, other_sql, "theirs")
    rows, error = capture_error(cluster.read_committed_rows, volume, query)
    is_permitted = outcome.is_complete or (name == "trigger" and outcome.is_invalid_argument)
    check_result(name, rows == [("theirs",)] and is_permitted, f"{error or rows}, {outcome}")
exit_with_status()
