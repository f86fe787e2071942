"""K269.
Input: the trigger of a queued `strict` write inserts the audit row 40. A second write stores a
quantity. Another device's write takes that rowid. The application keeps mine.
Expected: both writes commit (W20).
Fault: the quantity 40 counts as the audit row's rowid, so the first write is refused again.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity);
    CREATE TABLE audit(id INTEGER PRIMARY KEY, stock_id);
    CREATE TRIGGER audit_stock AFTER UPDATE ON stock
        BEGIN INSERT INTO audit(stock_id) VALUES (new.id); END;
    INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0);
    INSERT INTO audit VALUES (39, 1);"""
UPDATE_SQL = "UPDATE stock SET quantity = {} WHERE id = {};"
cluster = Cluster()
for name, quantity in (("control: quantity 50", 50), ("quantity 40", 40)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(UPDATE_SQL.format(7, 1), mode="strict")
    device.execute(UPDATE_SQL.format(quantity, 3), mode="strict")
    cluster.open_replica(volume).execute(UPDATE_SQL.format(8, 2))
    upload_outbox(device)
    for conflict in device.list_conflicts():
        device.resolve_conflict(conflict, "mine")
    refusals = upload_outbox(device)
    check_result(name, not refusals, refusals)
exit_with_status()
