"""Input: an offline device inserts a note for job 2. Meanwhile job 2 is deleted, and SQLite gives
rowid 2 to a new job. Either that happens through the SQLite extension, or it is followed by an
unrelated commit: an UPDATE through the extension, a DROP TABLE, a table rename or a VACUUM.
Expected: the note is refused, because its foreign key names a reused rowid (W10, P8.1). If job 2 is
unchanged (controls), the note commits, also after each unrelated commit.
bb9feb3: it commits under the other customer's job, and the sync reports no conflict.
"""

from support import Cluster, check_result, connect_extension, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job, body);
    CREATE TABLE scratch(value);
    INSERT INTO scratch VALUES (0);
    INSERT INTO job VALUES (1, 'Adams'), (2, 'Baker');"""
INSERT_SQL = "INSERT INTO job(customer) VALUES ('Clark')"
REUSE_SQL = f"DELETE FROM job WHERE id = 2; {INSERT_SQL}"
CASES = {
    "control, reuse alone": [("client", REUSE_SQL)],
    "reuse through the extension": [("extension", REUSE_SQL)],
    "then an extension commit": [
        ("client", REUSE_SQL),
        ("extension", "UPDATE scratch SET value = 1"),
    ],
    "then DROP TABLE": [("client", REUSE_SQL), ("client", "DROP TABLE scratch")],
    "then a rename": [("client", REUSE_SQL), ("client", "ALTER TABLE scratch RENAME TO other")],
    "then VACUUM": [("client", REUSE_SQL), ("client", "VACUUM")],
}

cluster = Cluster()


def upload_note(commits):
    """Queues the note, runs `commits`, and syncs. Returns the committed rows and the refusals."""
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("INSERT INTO note(job_id, body) VALUES (2, 'for Baker')")
    for interface, sql in commits:
        if interface == "extension":
            connect_extension(volume, cluster.create_path()).executescript(sql)
        else:
            cluster.open_replica(volume).execute(sql)
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(
        volume, "SELECT customer, body FROM note, job ON job.id = job_id"
    )
    return rows, refusals


for name, commits in CASES.items():
    rows, refusals = upload_note(commits)
    check_result(name, refusals and not rows, f"rows {rows}, refusals {refusals}")
    commits = [(interface, INSERT_SQL if sql == REUSE_SQL else sql) for interface, sql in commits]
    rows, refusals = upload_note(commits)
    is_committed = rows == [("Baker", "for Baker")] and not refusals
    check_result(f"control, unchanged parent, {commits[-1]}", is_committed, refusals or rows)
exit_with_status()
