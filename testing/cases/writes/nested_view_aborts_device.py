"""Input: a volume has a view of 127 KB: a chain of 20 common table expressions, each of which applies ISNULL 900 times
to the column of the previous one. An offline device reads it with `lazypage sql`. The control's chain has one.
Expected: the row, as the `sqlite3` command returns it, or an error, as the server's LimitExceeded (C37, P3.1).
bb9feb3: the device's process aborts with a stack overflow.
"""

from support import Cluster, check_result, describe_exit, exit_with_status

cluster = Cluster()
for name, level_count in (("control: 1 level", 1), ("20 levels", 20)):
    column = "a" + " ISNULL" * 900
    levels = "".join(
        f", s{index + 1} AS (SELECT {column} AS a FROM s{index})" for index in range(level_count)
    )
    view_sql = f"CREATE VIEW report AS WITH s0 AS (SELECT a FROM item){levels} SELECT a FROM s{level_count}"
    volume, directory = (
        cluster.create_volume(f"CREATE TABLE item AS SELECT 1 AS a; {view_sql}"),
        cluster.create_path(),
    )
    with cluster.client.open_replica(volume, directory) as device:
        device.sync()
        device.download_volume()
    result = cluster.run_sql(volume, directory, "SELECT * FROM report", "--offline")
    is_correct = result.returncode == 0 or (level_count > 1 and result.returncode > 0)
    check_result(name, is_correct, describe_exit(result))
exit_with_status()
