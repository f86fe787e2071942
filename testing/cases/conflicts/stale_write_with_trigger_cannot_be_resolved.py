"""Input: a trigger adds a row to `audit` for each update of `stock`; its next rowid is 40. A device
queues a `strict` write that updates item 1 and then sets the quantity of item 3 to 40. Another
device updates item 2. No statement names `audit`. The application keeps mine, or forces the write.
Expected: the write commits (W20, W23), as it does with release 0.2.0.
Fault: the integer 40 counts as a use of the audit row's rowid (replica/src/retry/void_rowids.rs,
is_native_rowid_named). Both calls succeed, and the next sync refuses the write again, without end.
It can only be discarded.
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


def check_recovery(label: str, quantity: int, is_forced: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device_a, device_b = (cluster.open_resident_replica(volume) for _ in range(2))
    device_a.set_offline(True)
    device_a.execute(UPDATE_SQL.format(7, 1) + UPDATE_SQL.format(quantity, 3), mode="strict")
    device_b.execute(UPDATE_SQL.format(8, 2))
    refusals = upload_outbox(device_a)
    for _ in range(3):
        for conflict in device_a.list_conflicts():
            if is_forced:
                device_a.force_write(conflict.transaction_id)
            else:
                device_a.resolve_conflict(conflict, "mine")
        refusals = upload_outbox(device_a)
    rows = cluster.read_committed_rows(volume, "SELECT quantity FROM stock ORDER BY id")
    check_result(label, rows == [(7,), (8,), (quantity,)], (rows, refusals))


for name, is_forced in (("keep mine", False), ("force", True)):
    check_recovery(f"control: {name}, with quantity 50", 50, is_forced)
    check_recovery(f"{name}, with quantity 40", 40, is_forced)
exit_with_status()
