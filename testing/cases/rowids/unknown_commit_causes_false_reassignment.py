"""Input: an offline device edits job 2. Another device rebuilds the table with one commit for each
statement, at any time after a VACUUM or a commit of the extension.
Expected: (P8.2, W20) the edit commits, as it does without that VACUUM or extension.
Fault: it is refused, the unchanged row is listed as deleted, and `mine` fails.
"""

from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    upload_outbox,
)

SETUP_SQL = "CREATE TABLE job(name, status); CREATE TABLE note(text)"
REBUILD_STEPS = [
    "ALTER TABLE job RENAME TO old_job",
    "CREATE TABLE job(name NOT NULL, status)",
    "INSERT INTO job(name, status) SELECT name, status FROM old_job",
    "DROP TABLE old_job",
]
CASES: list[tuple[str, list[str], list[str]]] = [
    ("control: rebuild", [], REBUILD_STEPS),
    ("rebuild after VACUUM", ["VACUUM"], REBUILD_STEPS),
    (
        "rollback after the rename",
        ["VACUUM"],
        [f"{REBUILD_STEPS[0]}; SAVEPOINT step; ROLLBACK TO step; RELEASE step", *REBUILD_STEPS[1:]],
    ),
    ("rebuild after the extension", ["extension: INSERT INTO note VALUES (1)"], REBUILD_STEPS),
]
cluster = Cluster("--shards", 1)


def run_steps(volume: str, steps: list[str]) -> None:
    for step in steps:
        interface, _, sql = step.rpartition(": ")
        if interface:
            connect_extension(volume, cluster.create_path()).execute(sql)
        else:
            with cluster.open_replica(volume) as replica:
                replica.execute(sql, mode="strict")


for name, earlier_steps, concurrent_steps in CASES:
    volume = cluster.create_volume(SETUP_SQL)
    run_steps(volume, ["INSERT INTO job VALUES ('a', 'open'), ('b', 'open')", *earlier_steps])
    with cluster.open_resident_replica(volume) as device:
        device.set_offline(True)
        device.execute("UPDATE job SET status = 'done' WHERE name = 'b'")
        run_steps(volume, concurrent_steps)
        refusals = upload_outbox(device)
        errors = [
            capture_error(device.resolve_conflict, it, "mine")[1] for it in device.list_conflicts()
        ]
        device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT name FROM job WHERE status = 'done'")
    check_result(name, rows == [("b",)] and not refusals, (rows, errors, refusals))
exit_with_status()
