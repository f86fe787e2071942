"""Input: an offline COMMIT of the extension inserts a row. Another device rebuilds its table with a foreign key, whose
parent has the row's value. The application keeps mine for each conflict. In the control, the rebuild adds no key.
Expected (W20): the row commits.
Fault: each sync refuses the write again.
"""

import itertools

from support import Cluster, check_result, exit_with_status
from support.connectors import (
    call_function,
    open_offline_extension,
    open_resident_extension,
    recover_commits,
)

SETUP_SQL = """
    CREATE TABLE parent(id INTEGER PRIMARY KEY, value); INSERT INTO parent VALUES (2, 2);
    CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id);"""
REBUILD_SQL = """
    BEGIN; CREATE TABLE new_child(id INTEGER PRIMARY KEY, parent_id {});
    INSERT INTO new_child SELECT * FROM child; DROP TABLE child;
    ALTER TABLE new_child RENAME TO child; COMMIT;"""

cluster = Cluster("--shards", 1)
for constraint, uses_extension in itertools.product(("", "REFERENCES parent"), (False, True)):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("INSERT INTO child VALUES (7, 2)")
    if uses_extension:
        open_resident_extension(cluster, volume).executescript(REBUILD_SQL.format(constraint))
    else:
        cluster.open_replica(volume).execute(REBUILD_SQL.format(constraint))
    for conflict in recover_commits(connection):
        print(conflict)
        call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM child")
    name = f"{constraint or 'control'}, extension {uses_extension}"
    check_result(name, rows == [(7, 2)] and not conflicts, (rows, conflicts))
exit_with_status()
