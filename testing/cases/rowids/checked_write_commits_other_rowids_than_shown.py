"""Input: one device, without any fault, queues a `checked` write that closes a job whose page is not resident,
and inserts the parts 'pump' and 'valve'. The job's page then arrives. Its audit trigger needs another page that is
not resident. Offline, the application reads the id of 'valve', and sets that row's quantity. Then it syncs.
Expected: a shown rowid is final, so 'valve' gets the quantity (W17, P9.1). A failed read or a refusal is also safe,
except in the control.
bb9feb3: both `checked` writes commit. The id that was shown for 'valve' belongs to 'pump', which is updated.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

SETUP_SQL = f"""{JOBS_SQL}
    CREATE TABLE part(id INTEGER PRIMARY KEY, name, quantity);
    CREATE TABLE audit(id INTEGER PRIMARY KEY, entry);
    CREATE TABLE office AS SELECT 'north' AS name;
    CREATE TRIGGER audit_job AFTER UPDATE ON job BEGIN
        INSERT INTO audit(entry) SELECT name FROM office;
    END;"""
JOB_QUERY = "SELECT * FROM job WHERE id = 7"
WRITE_SQL = """UPDATE job SET status = 'done' WHERE id = 7;
    INSERT INTO part(name) VALUES ('pump'), ('valve')"""

cluster = Cluster()
for name, is_resident in (
    ("control, the job is resident at the write", True),
    ("it arrives later", False),
):
    device = cluster.open_replica(volume := cluster.create_volume(SETUP_SQL))
    device.pin_query("parts", "SELECT * FROM part")
    if is_resident:
        device.query(JOB_QUERY)
    device.queue_script(WRITE_SQL, mode="checked")
    device.query(JOB_QUERY, confirmed_only=True)
    device.set_offline(True)
    shown, error = capture_error(device.query, "SELECT id FROM part WHERE name = 'valve'")
    if shown:
        device.execute("UPDATE part SET quantity = 5 WHERE id = ?", shown.rows[0], mode="checked")
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM part WHERE quantity = 5")
    is_correct = (not is_resident and not rows) if error or refusals else rows == [("valve",)]
    check_result(name, is_correct, f"updated {rows}, refusals {refusals}, read error {error!r}")
exit_with_status()
