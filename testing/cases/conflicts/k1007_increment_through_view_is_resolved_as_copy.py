"""Input: offline, a device renames account 1, and then debits it by 10 in `script` mode. The debit reads the balance
through a common table expression or a view. The office renames the account and credits 1,000, so the rename is refused
and blocks the debit. The device then credits 7, and resolves the rename. In the control, the subquery names the column.
Expected (resolve-conflicts.md, K955): a blocked `script` write applies its increment to the current value.
Fault: the script counts as a plain copy. "mine" stores 90 over both credits, and "theirs" drops the debit.
"""

import itertools

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE account(id INTEGER PRIMARY KEY, name, balance);
    CREATE VIEW funds AS SELECT id, name AS label, balance AS available FROM account;
    INSERT INTO account VALUES (1, 'first', 100);"""
UPDATE_SQL = "UPDATE account SET balance = (SELECT {}) WHERE id = 1 AND name <> ''"
DEBITS = {
    "control: a subquery": UPDATE_SQL.format("balance - 10 FROM account WHERE id = 1"),
    "a view": UPDATE_SQL.format("available - 10 FROM funds WHERE id = 1"),
    "a common table expression": (
        "WITH debit AS (SELECT balance - 10 AS remainder FROM account WHERE id = 1) "
        + UPDATE_SQL.format("remainder FROM debit")
    ),
    "REPLACE": "REPLACE INTO account SELECT id, label, available - 10 FROM funds WHERE id = 1",
}

cluster = Cluster("--shards", 1)
for name, choice in itertools.product(DEBITS, ("mine", "theirs")):
    # REPLACE also stores the device's name, which "theirs" rejects.
    if (name, choice) == ("REPLACE", "theirs"):
        continue
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.set_offline(True)
        device.execute("UPDATE account SET name = 'device' WHERE id = 1", mode="checked")
        device.execute(DEBITS[name], mode="script")
        cluster.client.execute_remote(
            volume, "UPDATE account SET name = 'office', balance = balance + 1000"
        )
        upload_outbox(device)
        device.execute("UPDATE account SET balance = balance + 7 WHERE id = 1", mode="script")
        device.sync()
        for _ in range(3):
            for conflict in device.list_conflicts()[:1]:
                device.resolve_conflict(conflict, choice)
                device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT balance FROM account")
    check_result(f"{name}, {choice}", rows == [(1097,)], rows)
exit_with_status()
