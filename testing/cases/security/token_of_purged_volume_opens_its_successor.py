"""Input: a contractor has a token for `staging`, a fork of customer_a's volume. The fork is purged. Later an operator
forks customer_b's volume, or creates a volume, under that name.
Expected (A2; the guide gives a fork "access tokens of its own"): the old token is refused, as it is for a fork with
another name (control), or the name cannot be used again. PostgreSQL drops a database's grants with the database.
Fault: a token names volumes only by name, so it reads and changes the other customer's rows.
"""

import lazypage
from support import (
    Cluster,
    capture_error,
    check_result,
    create_token,
    exit_with_status,
    get_json,
    run_lazypage,
)

SETUP_SQL = "CREATE TABLE invoice(customer); INSERT INTO invoice VALUES ('{}')"

cluster = Cluster()
volume_a, volume_b = (cluster.create_volume(SETUP_SQL.format(it)) for it in ("a", "b"))
for name, old_name, new_name, is_fork in [
    ("control: another name", "staging-1", "staging-2", True),
    ("fork", "staging", "staging", True),
    ("create", "trial", "trial", False),
]:
    get_json("volume", "fork", volume_a, old_name)
    contractor = lazypage.Client(token=create_token(old_name, "submit"))
    assert contractor.query_remote(old_name, "SELECT * FROM invoice").rows == [("a",)]
    get_json("volume", "delete", old_name, "--purge")
    creation = run_lazypage("volume", *(("fork", volume_b) if is_fork else ("create",)), new_name)
    if not is_fork and not creation.returncode:
        cluster.client.execute_remote(new_name, SETUP_SQL.format("b"))
    result, error = capture_error(
        contractor.execute_remote, new_name, "DELETE FROM invoice RETURNING *"
    )
    check_result(name, error, error.kind if error else f"read and deleted {result.rows}")
exit_with_status()
