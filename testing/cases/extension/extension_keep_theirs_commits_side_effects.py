"""Input: an offline COMMIT of the extension (a) deletes a job, which cascades to its notes, (b)
sets its status, whose trigger adjusts the stock, or (c) changes a job's key. Another device edits
the same row. The conflict lists only that row, and the application keeps theirs.
Expected: (W20, C33) the omitted change has no side effects, as for the same `checked` write
(control). The resolution may also fail.
bb9feb3: (a) the job stays, but all its notes are deleted. (b) The status is theirs, but the stock
of the omitted change is subtracted. (c) The job exists under both keys, and its notes move to the
copy.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, quantity INT);
    CREATE TABLE note(
        id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE part(id INTEGER PRIMARY KEY, stock INT);
    CREATE TRIGGER use_parts AFTER UPDATE ON job WHEN new.status = 'done'
        BEGIN UPDATE part SET stock = stock - new.quantity; END;
    INSERT INTO job VALUES (101, 'open', 4);
    INSERT INTO note VALUES (1, 101), (2, 101);
    INSERT INTO part VALUES (1, 10);"""
QUERY = "SELECT status, (SELECT count(*) FROM note WHERE job_id = job.id), stock FROM job, part"
cluster = Cluster()
for name, sql in (
    ("cascade", "DELETE FROM job WHERE id = 101"),
    ("trigger", "UPDATE job SET status = 'done' WHERE id = 101"),
    ("key change", "UPDATE job SET id = 200 WHERE id = 101"),
):
    for is_control in (True, False):
        volume = cluster.create_volume(SETUP_SQL)
        connection = open_offline_extension(cluster, volume)
        if is_control:
            call_function(connection, "lazypage_submit(?)", sql)
        else:
            connection.execute(sql)
        with cluster.open_replica(volume) as office:
            office.execute("UPDATE job SET status = 'postponed' WHERE id = 101")
        for conflict in recover_commits(connection):
            expression = "lazypage_resolve(?, 'theirs')"
            capture_error(call_function, connection, expression, conflict["token"])
        call_function(connection, "lazypage_sync()")
        rows = cluster.read_committed_rows(volume, QUERY)
        check_result(
            f"control: {name} in a script" if is_control else name,
            rows == [("postponed", 2, 10)],
            f"status, note count and stock of each job: {rows}",
        )
exit_with_status()
