"""Input: offline, a `script` write updates or deletes through a view. Its INSTEAD OF trigger first
reads a page that is not on the device. No other device writes.
Expected: (L1, P9.2, K371) a read shows the write or fails with `NotResident`.
Fault: the read returns the older rows, also for the write's other statements, and it commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, rate); INSERT INTO job VALUES (1, 'open', 0);
    CREATE TABLE price(status PRIMARY KEY, rate); INSERT INTO price VALUES ('done', 90);
    CREATE TABLE part(job_id); INSERT INTO part VALUES (1);
    CREATE VIEW board AS SELECT id, status FROM job;
    CREATE TRIGGER update_board INSTEAD OF UPDATE ON board BEGIN
        UPDATE job SET status = new.status,
            rate = (SELECT rate FROM price WHERE status = new.status) WHERE id = old.id;
    END;
    CREATE TRIGGER delete_board INSTEAD OF DELETE ON board BEGIN
        DELETE FROM part WHERE job_id = old.id; DELETE FROM job WHERE id = old.id;
    END"""
QUERY = "SELECT * FROM job"
WRITES = (
    "UPDATE board SET status = 'done' WHERE id = 1",
    "DELETE FROM board WHERE id = 1",
    "INSERT INTO job VALUES (2, 'open', 0); UPDATE board SET status = 'done' WHERE id = 1",
)

cluster = Cluster()


def run_write(sql: str, mode: str, is_resident: bool) -> tuple[bool, str]:
    """Returns whether the offline read agrees with the commit or fails, and a description."""
    volume = cluster.create_volume(SETUP_SQL)
    open_replica = cluster.open_resident_replica if is_resident else cluster.open_replica
    with open_replica(volume) as replica:
        replica.pin_query("jobs", QUERY)
        replica.sync()
        replica.set_offline(True)
        replica.execute(sql, mode=mode)
        result, error = capture_error(replica.query, QUERY)
        assert upload_outbox(replica) == []
    committed = cluster.read_committed_rows(volume, QUERY)
    shown = error.kind if error else result.rows
    return shown in (committed, "NotResident"), f"{shown=}, {committed=}"


for write_sql in WRITES:
    assert run_write(write_sql, "script", is_resident=True)[0], "control with all pages"
    assert run_write(write_sql, "checked", is_resident=False)[0], "control in checked mode"
    check_result(write_sql, *run_write(write_sql, "script", is_resident=False))
exit_with_status()
