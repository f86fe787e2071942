"""Input: a `submit` token with only `--allow-insert '*'` updates and deletes rows of an R*Tree table.
Another token with `--allow-update site --allow-delete site` does the same.
Expected: PermissionDenied for the first token, and a commit for the second (A6).
bb9feb3: the first token's UPDATE and DELETE commit. The second is refused, because it may not
"insert into the table site_node".
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = """
    CREATE VIRTUAL TABLE site USING rtree(id, low, high);
    CREATE TABLE job(id INTEGER PRIMARY KEY, low, high);
    INSERT INTO site VALUES (1, 0, 1);
    INSERT INTO job VALUES (1, 0, 1);"""

cluster = Cluster()
for prefix, table in (("control: ", "job"), ("", "site")):
    for mode in ("checked", "script"):
        for sql in (f"UPDATE {table} SET high = 9", f"DELETE FROM {table}"):
            volume = cluster.create_volume(SETUP_SQL)
            client = create_client(volume, "submit", "--allow-insert", "*")
            _, error = capture_error(cluster.open_replica(volume, client).execute, sql, mode=mode)
            rows = cluster.read_committed_rows(volume, f"SELECT * FROM {table}")
            is_refused = isinstance(error, lazypage.PermissionDeniedError) and rows == [(1, 0, 1)]
            check_result(
                f"{prefix}insert-only token, {mode}, {sql}", is_refused, f"{error!r}, rows {rows}"
            )

            volume = cluster.create_volume(SETUP_SQL)
            client = create_client(
                volume, "submit", "--allow-update", table, "--allow-delete", table
            )
            _, error = capture_error(cluster.open_replica(volume, client).execute, sql, mode=mode)
            check_result(f"{prefix}permitted token, {mode}, {sql}", error is None, repr(error))
exit_with_status()
