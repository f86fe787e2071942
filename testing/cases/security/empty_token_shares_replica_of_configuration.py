"""Input: a server passes each request's bearer token to `connect`, and an empty string if the request has none.
Its own job has used the same directory or root with the configuration's token. The control has no such job.
Expected (PY17; python.md: only calls with the same `token` share a replica): `PermissionDeniedError`,
or an error for the directory that another token's replica has locked.
Fault: the key of shared replicas treats "" as no token. The request gets the replica of the
configuration's token, and reads and commits with its rights.
"""

from typing import Any

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()


def handle_request(volume: str, **options: Any) -> None:
    connection = lazypage.connect(volume, token="", **options)
    connection.execute("DELETE FROM job")
    connection.commit()


for option in ("directory", "replica_root"):
    for prefix, has_own_connection in [("control: no earlier connection, ", False), ("", True)]:
        volume = cluster.create_volume("CREATE TABLE job(title); INSERT INTO job VALUES ('pump')")
        options = {option: cluster.create_path()}
        own_connection = lazypage.connect(volume, **options) if has_own_connection else None
        if own_connection and option == "replica_root":
            own_connection.close()
        _, error = capture_error(handle_request, volume, **options)
        rows = cluster.read_committed_rows(volume, "SELECT title FROM job")
        is_locked = has_own_connection and option == "directory"
        expected_type = lazypage.OperationalError if is_locked else lazypage.PermissionDeniedError
        check_result(
            f"{prefix}{option}",
            isinstance(error, expected_type) and rows == [("pump",)],
            f"error {error!r:.60}, rows {rows}",
        )
exit_with_status()
