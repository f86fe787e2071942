"""Input: offline, a device renames account 1, and then debits it by 10 in `script` mode. Beside the relative UPDATE, that script has
a `bind` guard or logs the balance with INSERT ... SELECT. The office renames the account and credits 1,000, so the rename is refused
and blocks the debit. The device then credits 7, which commits, and resolves the rename. The controls omit the query or that credit.
Expected (resolve-conflicts.md): "a blocked `script` write still applies a change that depends on the current value, such as an increment".
Fault: the whole script counts as an outdated copy, and is resolved like a `checked` write. Mine stores the device's
old result, 90, over both credits, and theirs drops the debit. No choice gives 1,097.
"""

import itertools

from lazypage import Statement
from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE account(id INTEGER PRIMARY KEY, name, balance);
    CREATE TABLE log(balance);
    INSERT INTO account VALUES (1, 'first', 100);"""
DEBIT = Statement("UPDATE account SET balance = balance - 10 WHERE id = 1 AND name <> ''")
GUARD = Statement("SELECT 1 FROM account WHERE id = 1 AND balance >= 10", bind=["is_covered"])
LOG = Statement("INSERT INTO log SELECT balance FROM account WHERE id = 1")
READ_SQL = "SELECT balance FROM account WHERE id = 1"
READ = Statement(READ_SQL, bind=["balance"])
ASSIGNMENT_SQL = "UPDATE account SET balance = {} WHERE id = 1 AND name <> ''"
# The name, the script and the device's later credit.
SCENARIOS = [
    ("control: no query", [DEBIT], 7),
    ("control: no later credit", [GUARD, DEBIT], 0),
    ("a guard", [GUARD, DEBIT], 7),
    ("a logged balance", [DEBIT, LOG], 7),
    ("a bound balance", [READ, Statement(ASSIGNMENT_SQL.format(":balance - 10"))], 7),
    ("a queried balance", [Statement(ASSIGNMENT_SQL.format(f"({READ_SQL}) - 10")), LOG], 7),
]

cluster = Cluster("--shards", 1)
for (name, script, credit), choice in itertools.product(SCENARIOS, ("mine", "theirs")):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.set_offline(True)
        device.execute("UPDATE account SET name = 'device' WHERE id = 1", mode="checked")
        device.execute(script, mode="script")
        cluster.client.execute_remote(
            volume, "UPDATE account SET name = 'office', balance = balance + 1000"
        )
        upload_outbox(device)
        assert [write.state for write in device.list_outbox()] == ["refused", "blocked"]
        if credit:
            sql = "UPDATE account SET balance = balance + ? WHERE id = 1"
            device.execute(sql, [credit], mode="script")
            device.sync()
        for _ in range(3):
            for conflict in device.list_conflicts()[:1]:
                device.resolve_conflict(conflict, choice)
                device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT balance FROM account")
    check_result(f"{name}, {choice}", rows == [(1090 + credit,)], rows)
exit_with_status()
