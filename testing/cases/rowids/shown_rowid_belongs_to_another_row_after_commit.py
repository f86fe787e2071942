"""Input: while the link is down, a `script` write closes a job and inserts the parts 'pump' and 'valve'. It
times out and stays queued. The job's audit trigger needs a page that is not resident. Offline, the
application reads the id of 'valve' and sets that row's quantity. Then it syncs. No other device writes.
Expected: the ids that the read showed are final, and 'valve' gets the quantity (W17, P9). A failed
read, or a refusal of the second write, is also safe.
bb9feb3: both writes commit. The id that was shown for 'valve' belongs to 'pump', which is updated.
"""

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

SETUP_SQL = f"""{JOBS_SQL}
    CREATE TABLE part(id INTEGER PRIMARY KEY, name, quantity);
    CREATE TABLE audit(id INTEGER PRIMARY KEY, entry);
    CREATE TABLE office AS SELECT 'north' AS name;
    CREATE TRIGGER audit_job AFTER UPDATE ON job BEGIN
        INSERT INTO audit(entry) SELECT name FROM office;
    END;"""
WRITE_SQL = """UPDATE job SET status = 'done' WHERE id = 7;
    INSERT INTO part(name) VALUES ('pump'), ('valve')"""
cluster = Cluster()
relay = Relay(cluster)


def check_updated_part(name, is_trigger_resident):
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    with cluster.client.open_replica(volume, directory) as device:
        device.pin_query("screen", "SELECT * FROM job WHERE id = 7; SELECT * FROM part")
        if is_trigger_resident:
            device.query("SELECT * FROM office")
    relay.is_dropping_all = True
    with lazypage.Client(relay.write_config(), timeout=1).open_replica(volume, directory) as device:
        capture_error(device.execute, WRITE_SQL, mode="script")
        device.set_offline(True)
        shown, error = capture_error(device.query, "SELECT id FROM part WHERE name = 'valve'")
        if shown:
            sql = "UPDATE part SET quantity = 5 WHERE id = ?"
            _, error = capture_error(device.execute, sql, shown.rows[0], mode="script")
    refusals = upload_outbox(cluster.client.open_replica(volume, directory))
    rows = cluster.read_committed_rows(volume, "SELECT name FROM part WHERE quantity = 5")
    expected_rows = [] if (error or refusals) and not is_trigger_resident else [("valve",)]
    check_result(name, rows == expected_rows, f"updated {rows}, refusals {refusals}, {error!r}")


check_updated_part("control: the trigger's pages are resident", True)
check_updated_part("the trigger is skipped on the device", False)
exit_with_status()
