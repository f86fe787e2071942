"""Input: offline, a device sets a job's hours, based on a read of its status. A later `script` write
adds to the hours and sets the customer's phone number, through a view. Another device closes the
job, and the first resolves the conflict with "theirs", which discards its first write.
Expected: (W20) no hours commit. The phone number is kept, or the resolution or write is refused.
Fault: the later edit of the discarded value commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, hours); INSERT INTO job VALUES (1, 'open', 0);
    CREATE TABLE customer(id INTEGER PRIMARY KEY, phone); INSERT INTO customer VALUES (1, 'old');
    CREATE VIEW form AS SELECT id, hours, phone FROM job JOIN customer USING (id);
    CREATE TRIGGER update_form INSTEAD OF UPDATE ON form BEGIN
        UPDATE job SET hours = NEW.hours WHERE id = OLD.id;
        UPDATE customer SET phone = NEW.phone WHERE id = OLD.id;
    END;"""
cluster = Cluster()
for name, mode in (("control: checked", "checked"), ("script", "script")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    read_token = device.query("SELECT status FROM job WHERE id = 1").read_token
    device.execute("UPDATE job SET hours = 5 WHERE id = 1", based_on=read_token)
    device.execute("UPDATE form SET hours = hours + 1, phone = 'new' WHERE id = 1", mode=mode)
    cluster.open_replica(volume).execute("UPDATE job SET status = 'closed'")
    upload_outbox(device)
    _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "theirs")
    refusals = upload_outbox(device)
    ((hours, phone),) = cluster.read_committed_rows(volume, "SELECT hours, phone FROM form")
    is_correct = hours == 0 and (phone == "new" or refusals)
    check_result(name, is_correct, f"{hours=}, {phone=}, {error=}, {refusals=}")
exit_with_status()
