"""K13, K323, K401.
Input: an offline device edits job 2. Another device removes that job, and SQLite assigns its rowid to an
equal one. A VACUUM, a commit of the extension or a restore lies between or follows.
Expected: (P8.2) the edit is refused. It commits if its job was kept, or if a restore has brought it back.
Fault: it commits on the new job.
"""

from support import (
    Cluster,
    check_result,
    connect_extension,
    exit_with_status,
    get_json,
    upload_outbox,
)

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status); CREATE TABLE note(text);
    INSERT INTO job VALUES (1, 'open');"""
DELETE_SQL = "DELETE FROM job WHERE id >= 2"
INSERT_SQL = "INSERT INTO job(status) VALUES ('open')"
REUSE_SQL = f"{DELETE_SQL}; {INSERT_SQL}"
EXTENSION_STEP = "extension: INSERT INTO note VALUES (1)"
CASES: list[tuple[list[str], bool]] = [
    ([f"{REUSE_SQL}; {INSERT_SQL}; VACUUM"], True),
    ([REUSE_SQL, "VACUUM"], True),
    ([REUSE_SQL, "DROP TABLE note; VACUUM"], True),
    ([REUSE_SQL, "VACUUM; DROP TABLE note"], True),
    ([REUSE_SQL, EXTENSION_STEP], True),
    ([DELETE_SQL, "VACUUM", INSERT_SQL], True),
    ([f"extension: {DELETE_SQL}", INSERT_SQL], True),
    (["restore: 1", INSERT_SQL], True),
    ([f"{INSERT_SQL}; {REUSE_SQL}"], True),
    ([f"{INSERT_SQL}; VACUUM", EXTENSION_STEP, INSERT_SQL], False),
    ([DELETE_SQL, INSERT_SQL, "restore: 2", INSERT_SQL], False),
]

cluster = Cluster("--shards", 1)
for steps, expects_refusal in CASES:
    volume = cluster.create_volume(SETUP_SQL)
    cluster.open_replica(volume).execute(INSERT_SQL, mode="strict")
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 2")
    for head_lsn, step in enumerate(steps, 2):
        interface, _, argument = step.rpartition(": ")
        if interface == "restore":
            get_json("volume", "restore", volume, "--to", argument, "--base", head_lsn)
        elif interface == "extension":
            connect_extension(volume, cluster.create_path()).execute(argument)
        else:
            cluster.open_replica(volume).execute(argument, mode="strict")
    is_refused = bool(upload_outbox(device))
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 2")
    expected = (expects_refusal, [("open" if expects_refusal else "done",)])
    check_result(" | ".join(steps), (is_refused, rows) == expected, (is_refused, rows))
exit_with_status()
