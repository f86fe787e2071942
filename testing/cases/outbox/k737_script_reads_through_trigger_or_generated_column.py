"""Input: offline, a device assigns the hours of a job. A `script` write of the same row then uses those hours, through a
generated column or a trigger's `new.hours`. The office assigns other hours. In the control, the script names the hours.
Expected (P7.1): the script is blocked, because it "reads a value that the earlier one wrote, in a row that it updates"
(write-modes.md). After mine, the amount is that of the device's hours.
Fault: the script commits with the office's hours. After mine, the job has the device's hours and the office's amount.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT, cost AS (hours * 100), is_billed INT, amount INT);
    INSERT INTO job(id, hours, is_billed) VALUES (1, 1, 0);
    CREATE TABLE invoice(amount INT);
    CREATE TRIGGER bill_job AFTER UPDATE OF is_billed ON job
    BEGIN INSERT INTO invoice VALUES (new.hours * 100); END;"""
ASSIGNMENTS = {
    "control: the column itself": "amount = hours * 100",
    "generated column": "amount = cost",
    "trigger": "is_billed = 1",
}
AMOUNT_SQL = "SELECT hours, coalesce(amount, (SELECT amount FROM invoice)) FROM job"

cluster = Cluster("--shards", 1)
for name, assignment in ASSIGNMENTS.items():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET hours = 5 WHERE id = 1", mode="checked")
    device.execute(f"UPDATE job SET {assignment} WHERE id = 1", mode="script")
    assert device.query(AMOUNT_SQL).rows == [(5, 500)]
    cluster.client.execute_remote(volume, "UPDATE job SET hours = 7 WHERE id = 1")
    failure_count = len(upload_outbox(device))
    device.resolve_conflict(device.list_conflicts()[0], "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, AMOUNT_SQL)
    is_correct = failure_count == 2 and rows == [(5, 500)]
    check_result(name, is_correct, f"{failure_count} failed writes, hours and amount {rows}")
exit_with_status()
