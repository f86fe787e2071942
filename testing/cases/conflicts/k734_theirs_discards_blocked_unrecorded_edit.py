"""Input: a device without the pages of its tables queues two unrelated writes offline: an INSERT of a part that exists,
with quantity 2, and a report for job 2. The device keeps theirs for each conflict. In the control, the quantity is 3.
Expected: the report commits, as in release 0.4.0, or a conflict lists it before it is discarded.
Fault: the equal integer blocks the report, which so gets no recording. The first resolution does not release it. It is
then a conflict without rows, and theirs discards it.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE part(name TEXT PRIMARY KEY, quantity INT);
    INSERT INTO part VALUES ('valve', 1);
    CREATE TABLE job(id INTEGER PRIMARY KEY, report TEXT);
    INSERT INTO job VALUES (2, '');"""
REPORT = "valve replaced"
MAX_RESOLUTION_COUNT = 3

cluster = Cluster("--shards", 1)
for name, quantity in (("control: quantity 3", 3), ("quantity 2", 2)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_replica(volume)
    device.set_offline(True)
    device.execute("INSERT INTO part VALUES ('valve', ?)", [quantity], mode="checked")
    device.execute("UPDATE job SET report = ? WHERE id = 2", [REPORT], mode="checked")
    upload_outbox(device)
    listed_values = []
    for _ in range(MAX_RESOLUTION_COUNT):
        for conflict in device.list_conflicts()[:1]:
            listed_values += [column.mine for row in conflict.rows for column in row.columns]
            capture_error(device.resolve_conflict, conflict, "theirs")
            device.sync()
    rows, outbox = (
        cluster.read_committed_rows(volume, "SELECT report FROM job"),
        device.list_outbox(),
    )
    is_correct = rows == [(REPORT,)] or REPORT in listed_values or outbox
    check_result(name, is_correct, f"{rows}, listed values {listed_values}, outbox {outbox}")
exit_with_status()
