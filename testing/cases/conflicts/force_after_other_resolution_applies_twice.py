"""Input: an offline write changes a part and increments a counter. It is refused, and the replica is
copied. The copy resolves the conflict. The original forces the write until its outbox is empty, at
most three times.
Expected: (P7.5) the write is applied once.
Fault: the first force ends as `Unknown`, and the second applies the write under a new id.
"""

import shutil

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE part(stock); INSERT INTO part VALUES (10); CREATE TABLE log(count)"
WRITE_SQL = "UPDATE part SET stock = 9; UPDATE log SET count = count + 1"

cluster = Cluster("--shards", 1)
for name, is_resolved in (("control: the copy does nothing", False), ("the copy resolves", True)):
    volume = cluster.create_volume(f"{SETUP_SQL}; INSERT INTO log VALUES (0)")
    with cluster.client.open_replica(volume, directory := cluster.create_path()) as original:
        original.sync_and_query("SELECT * FROM part, log")
        original.set_offline(True)
        original.execute(WRITE_SQL)
        cluster.open_replica(volume).execute("UPDATE part SET stock = 100")
        assert upload_outbox(original)
    shutil.copytree(directory, copy_directory := cluster.create_path())
    if is_resolved:
        copy = cluster.client.open_replica(volume, copy_directory)
        copy.resolve_conflict(copy.list_conflicts()[0], "mine")
        copy.sync()
    original = cluster.client.open_replica(volume, directory)
    for _ in range(3):
        for write in original.list_outbox():
            original.force_write(write.transaction_id)
        original.sync()
    rows = cluster.read_committed_rows(volume, "SELECT count FROM log")
    check_result(name, rows == [(1,)], rows)
exit_with_status()
