"""Input: queued writes change a row's INTEGER PRIMARY KEY, change it back, and edit a column.
Another device edits another column.
Expected: (W19, W20) both edits commit.
Fault: the row is listed as deleted, and `theirs` drops the edit.
"""

from support import Cluster, check_result, exit_with_status
from support.resolution import resolve_race

EDITS = ["UPDATE t SET id = 2", "UPDATE t SET id = 1", "UPDATE t SET a = 5"]

cluster = Cluster()
for name, key_type in [("control: the key is no rowid", "INT"), ("rowid", "INTEGER")]:
    setup_sql = f"CREATE TABLE t(id {key_type} PRIMARY KEY, a, b); INSERT INTO t VALUES (1, 0, 0)"
    volume = resolve_race(cluster, setup_sql, EDITS, "UPDATE t SET b = 9", "theirs", "checked")
    rows = cluster.read_committed_rows(volume, "SELECT * FROM t")
    check_result(name, rows == [(1, 5, 9)], rows)
exit_with_status()
