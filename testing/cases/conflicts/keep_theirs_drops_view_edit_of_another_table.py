"""Input: offline, a device sets a job's hours, based on a read of its status. A later write sets
the customer's phone number through a view whose trigger updates both tables. Another device closes
the job, and the first resolves the conflict with "theirs", which discards its first write.
Expected: only later edits of the hours are discarded. The phone number is kept, or the resolution
or the write is refused (W20, P7.2).
fd75f69: the resolution succeeds, and the second write vanishes without a report.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours);
    CREATE TABLE customer(id INTEGER PRIMARY KEY, phone);
    INSERT INTO job VALUES (1, 'open', 0);
    INSERT INTO customer VALUES (1, 'old');
    CREATE VIEW form AS SELECT id, hours, phone FROM job JOIN customer USING (id);
    CREATE TRIGGER update_form INSTEAD OF UPDATE ON form BEGIN
        UPDATE job SET hours = NEW.hours WHERE id = OLD.id;
        UPDATE customer SET phone = NEW.phone WHERE id = OLD.id;
    END;"""
cluster = Cluster()

for name, second_sql in (
    ("control: no view", "UPDATE job SET hours = 6; UPDATE customer SET phone = 'new'"),
    ("the view edit has only the phone", "UPDATE form SET phone = 'new' WHERE id = 1"),
    ("the view edit has both values", "UPDATE form SET hours = 6, phone = 'new' WHERE id = 1"),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    read_token = device.query("SELECT status FROM job WHERE id = 1").read_token
    device.execute("UPDATE job SET hours = 5 WHERE id = 1", based_on=read_token)
    device.execute(second_sql)
    cluster.open_replica(volume).execute("UPDATE job SET status = 'closed'")
    upload_outbox(device)
    conflict = device.list_conflicts()[0]
    listed_tables = [row.table for row in conflict.rows]
    _, error = capture_error(device.resolve_conflict, conflict, "theirs")
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT hours, phone FROM form")
    is_reported = error or refusals or "customer" in listed_tables
    actual = f"{rows}, {listed_tables=}, {error=}, {refusals=}"
    check_result(name, rows == [(0, "new")] or is_reported, actual)
exit_with_status()
