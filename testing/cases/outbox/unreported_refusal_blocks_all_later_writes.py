"""Input: an offline INSERT of the extension is refused as stale. The application, which relies on
implicit syncs, then reopens the replica four times. Each time it reads a row of another table on
the latest snapshot, and updates that row.
Expected: a refused write blocks only writes that use its rows, rowids or keys (W14). At least, once
a `Blocked` error has named the refused write, an unrelated write commits.
Fault: every write fails, in the extension, the DB-API and `lazypage sql`, until an explicit sync or
listing. bb9feb3 passes.
"""

import contextlib
from pathlib import Path

import lazypage
from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

UPDATE_SQL = "UPDATE job SET visit_count = visit_count + 7 WHERE id = 50"

cluster = Cluster()


def update_job(interface: str, volume: str, directory: Path) -> bool:
    """Returns whether the update has committed."""
    if interface == "sql":
        return cluster.run_sql(volume, directory, UPDATE_SQL).returncode == 0
    if interface == "extension":
        connection = connect_extension(volume, directory)
    else:
        connection = lazypage.connect(volume, directory, auto_sync=True, isolation_level=None)
    with contextlib.closing(connection):
        connection.execute("SELECT * FROM job").fetchall()
        return capture_error(connection.execute, UPDATE_SQL)[1] is None


def check_later_writes(name: str, interface: str, has_explicit_sync: bool) -> None:
    volume = cluster.create_volume(
        """CREATE TABLE job(id INTEGER PRIMARY KEY, visit_count); INSERT INTO job VALUES (50, 0);
        CREATE TABLE note(id INTEGER PRIMARY KEY, body);"""
    )
    directory = cluster.create_path()
    cluster.run_sql(volume, directory, "PRAGMA integrity_check", check=True)
    with contextlib.closing(connect_extension(volume, directory, "&offline=1")) as connection:
        connection.execute("INSERT INTO note(body) VALUES ('leaks')")
    cluster.open_replica(volume).execute(UPDATE_SQL)
    if has_explicit_sync:
        with cluster.client.open_replica(volume, directory) as replica:
            replica.sync()
    results = [update_job(interface, volume, directory) for _ in range(4)]
    check_result(f"{name}, {interface}", all(results[1:]), f"committed {results}")


for interface_name in ("extension", "DB-API", "sql"):
    check_later_writes("control: an explicit sync", interface_name, True)
    check_later_writes("only implicit syncs", interface_name, False)
exit_with_status()
