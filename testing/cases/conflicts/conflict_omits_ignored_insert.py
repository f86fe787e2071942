"""A queued write ensures that a tag exists, with INSERT OR IGNORE. It exists on the device, and another device deletes it.

Expected: the conflict lists the deleted row (W19), and `mine` leaves the tag as on the device.
Fault: the conflict has no rows, like that of a write that is only stale, and `mine` commits the write without the tag.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.connectors import JOBS_SQL

SETUP_SQL = "CREATE TABLE tag(job_id INT, name TEXT, UNIQUE (job_id, name)); INSERT INTO tag VALUES (101, 'billable');"
INSERT_SQL = "INSERT {} INTO tag VALUES (101, 'billable') {}"

cluster = Cluster()
for mode in ("checked", "strict"):
    for name, sql in [
        ("OR IGNORE", INSERT_SQL.format("OR IGNORE", "")),
        ("DO NOTHING", INSERT_SQL.format("", "ON CONFLICT DO NOTHING")),
    ]:
        volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
        replica = cluster.open_resident_replica(volume)
        replica.set_offline(True)
        replica.execute(f"UPDATE job SET status = 'done' WHERE id = 101; {sql}", mode=mode)
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("DELETE FROM tag")
        assert upload_outbox(replica)
        (conflict,) = replica.list_conflicts()
        replica.resolve_conflict(conflict, "mine")
        replica.sync()
        rows = cluster.read_committed_rows(
            volume, "SELECT status, name FROM job LEFT JOIN tag ON job_id = id WHERE id = 101"
        )
        is_correct = conflict.rows and rows == [("done", "billable")]
        check_result(
            f"{name}, {mode}", is_correct, f"{len(conflict.rows)} listed rows, committed {rows}"
        )
exit_with_status()
