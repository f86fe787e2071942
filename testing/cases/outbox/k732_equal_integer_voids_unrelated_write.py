"""Input: offline, a device inserts invoice number 5 into a UNIQUE column, and logs 5 hours on an unrelated job.
The office takes number 5. The device keeps theirs for the invoice, and mine for any later conflict. In the control, it
logs 6 hours.
Expected: the hours commit, as in release 0.4.0. "Unrelated writes commit as usual" (resolve-conflicts.md).
Fault: the equal integer makes the hours a dependent of the invoice. The resolution then refuses them for naming a row
that was never inserted, although invoice 5 exists.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE invoice(id INTEGER PRIMARY KEY, number INT UNIQUE);
    CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
    INSERT INTO job VALUES (1, 0);"""
INVOICE_SQL = "INSERT INTO invoice(number) VALUES (5)"

cluster = Cluster("--shards", 1)
for name, hours in (("control: 6 hours", 6), ("5 hours", 5)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(INVOICE_SQL, mode="checked")
    device.execute("UPDATE job SET hours = ? WHERE id = 1", [hours], mode="checked")
    cluster.client.execute_remote(volume, INVOICE_SQL)
    upload_outbox(device)
    device.resolve_conflict(device.list_conflicts()[0], "theirs")
    device.sync()
    errors = [
        capture_error(device.resolve_conflict, it, "mine")[1] for it in device.list_conflicts()
    ]
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT hours FROM job")
    check_result(name, rows == [(hours,)], f"{rows}, mine: {errors}, outbox: {refusals}")
exit_with_status()
