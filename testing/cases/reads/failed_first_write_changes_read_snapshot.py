"""Input: a DB-API transaction reads one of two balances after BEGIN. Another device moves 40 between them, and the
replica syncs. The transaction's first write fails, or (control) is left out. It then reads the second balance.
Expected: the transaction has ended, the read fails, or both reads see one snapshot and the sum is 100 (C18, B3, P4.2).
bb9feb3: `in_transaction` stays true, the sum is 140, and COMMIT succeeds.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE account(id INTEGER PRIMARY KEY, balance); INSERT INTO account VALUES (1, 50), (2, 50)"


def read_balance(connection, account_id):
    return connection.execute("SELECT balance FROM account WHERE id = ?", (account_id,)).fetchone()[
        0
    ]


cluster = Cluster()
for name, has_write in (("control, no write", False), ("a failed write", True)):
    volume = cluster.create_volume(SETUP_SQL)
    connection = lazypage.connect(volume, cluster.create_path(), isolation_level=None)
    connection.execute("BEGIN")
    first_balance = read_balance(connection, 1)
    cluster.open_replica(volume).execute("UPDATE account SET balance = iif(id = 1, 10, 90)")
    connection.replica.sync()
    if has_write:
        assert capture_error(connection.execute, "INSERT INTO account VALUES (1, 0)")[1]
    has_ended = not connection.in_transaction
    second_balance, error = capture_error(read_balance, connection, 2)
    error = error or capture_error(connection.commit)[1]
    is_correct = has_write if has_ended or error else first_balance + second_balance == 100
    check_result(
        name, is_correct, f"balances {first_balance} and {second_balance}, error {error!r}"
    )
exit_with_status()
