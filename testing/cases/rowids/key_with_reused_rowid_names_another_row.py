"""Input: a row's primary key contains its parent's rowid, as in `step(job_id, number)`. An offline
device ticks step 1 of job 2, or inserts a photo of that step or of the job's 1:1 report. Meanwhile
job 2 is deleted with its children, and SQLite gives rowid 2 to a new job with its own children.
Expected: a conflict, because the row was deleted and its rowid reused (P8.1, P8.2, W10).
bb9feb3: the other customer's step is ticked, or receives the photo. The sync reports nothing.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer);
    CREATE TABLE step(
        job_id REFERENCES job ON DELETE CASCADE, number, title, is_done,
        PRIMARY KEY (job_id, number)
    ) {options};
    CREATE TABLE report(job_id INTEGER PRIMARY KEY REFERENCES job ON DELETE CASCADE, state);
    CREATE TABLE photo(job_id, number, name, FOREIGN KEY (job_id, number) REFERENCES step);
    CREATE TABLE report_photo(job_id REFERENCES report, name);
    INSERT INTO job VALUES (1, 'Adams'), (2, 'Baker');
    INSERT INTO step VALUES (2, 1, 'read the meter', 0);
    INSERT INTO report VALUES (2, 'open');"""
DELETE_SQL = "DELETE FROM job WHERE id = 2;"
INSERT_SQL = """
    INSERT INTO job(customer) VALUES ('Clark');
    INSERT INTO step SELECT max(id), 1, 'close the gas valve', 0 FROM job;
    INSERT INTO report SELECT max(id), 'open' FROM job;"""
UPDATE_SQL = "UPDATE step SET is_done = 1 WHERE job_id = 2 AND number = 1"
STEP_QUERY = "SELECT customer FROM step JOIN job ON id = job_id WHERE is_done"
CASES = {
    "update by a composite key": ("", UPDATE_SQL, STEP_QUERY),
    "update in a WITHOUT ROWID table": ("WITHOUT ROWID", UPDATE_SQL, STEP_QUERY),
    "composite foreign key": (
        "",
        "INSERT INTO photo VALUES (2, 1, 'meter.jpg')",
        "SELECT customer FROM photo JOIN job ON id = job_id",
    ),
    "foreign key to a 1:1 row": (
        "",
        "INSERT INTO report_photo VALUES (2, 'meter.jpg')",
        "SELECT customer FROM report_photo JOIN job ON id = job_id",
    ),
}

cluster = Cluster()
for name, (options, sql, query) in CASES.items():
    setup_sql = SETUP_SQL.format(options=options)
    race = cluster.run_race(setup_sql, [sql], query, INSERT_SQL)
    is_committed = race.committed_rows == [("Baker",)] and not race.refusals
    check_result(f"control: {name}, without the delete", is_committed, race)
    race = cluster.run_race(setup_sql, [sql], query, DELETE_SQL + INSERT_SQL)
    check_result(name, race.refusals and not race.committed_rows, race)
exit_with_status()
