"""Input: offline, a device copies the price of part 1 into an invoice, and in a second write edits the price of part 2.
The office changes both prices. The device keeps theirs for each conflict. In the control, the office changes only part 1.
Expected: no invoice with the outdated price commits, as in release 0.4.0. Theirs drops a write that has only read a
changed row, and stores the committed values (resolve-conflicts.md).
Fault: the edit of part 2 is now blocked by the copy, so both are one conflict with an assigned row. Theirs then commits
the invoice with the outdated price, although its row is listed with no value for theirs.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE part(id INTEGER PRIMARY KEY, price INT);
    INSERT INTO part VALUES (1, 100), (2, 200);
    CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount INT);"""
MAX_RESOLUTION_COUNT = 3

cluster = Cluster("--shards", 1)
for name, last_id in (("control: one price", 1), ("both prices", 2)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script("INSERT INTO invoice(amount) SELECT price FROM part WHERE id = 1")
    device.queue_script("UPDATE part SET price = 250 WHERE id = 2")
    cluster.client.execute_remote(
        volume, f"UPDATE part SET price = price + 7 WHERE id <= {last_id}"
    )
    assert upload_outbox(device)
    for _ in range(MAX_RESOLUTION_COUNT):
        for conflict in device.list_conflicts()[:1]:
            device.resolve_conflict(conflict, "theirs")
            device.sync()
    assert not device.list_outbox()
    rows = cluster.read_committed_rows(volume, "SELECT amount FROM invoice")
    check_result(name, (100,) not in rows, f"invoices {rows}")
exit_with_status()
