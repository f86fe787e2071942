"""Input: an offline device sets the `rank` option of an FTS5 table, searches, and discards the
write. Another device commits another `rank`. The first one syncs and searches again.
Expected: the order that plain SQLite finds in the snapshot (P3.1), as after reopening (control).
bb9feb3: the discarded option still decides the order. FTS5 reloads its options only if their
counter differs, and both writes have raised it by one.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE VIRTUAL TABLE manual USING fts5(title, body);
    INSERT INTO manual VALUES ('pump', 'a'), ('b', 'pump'), ('c', 'c'), ('d', 'd'), ('e', 'e');"""
RANK_SQL = "INSERT INTO manual(manual, rank) VALUES ('rank', ?)"
QUERY = "SELECT rowid FROM manual('pump') ORDER BY rank LIMIT 1"

cluster = Cluster()
volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
device = cluster.client.open_replica(volume, directory)
device.sync()
device.download_volume()
device.set_offline(True)
write = device.execute(RANK_SQL, ("bm25(10.0, 1.0)",))
device.query(QUERY)
device.discard_write(write.transaction_id)
cluster.open_replica(volume).execute(RANK_SQL, ("bm25(1.0, 10.0)",))
upload_outbox(device)
expected_rows = cluster.read_exported_rows(volume, QUERY)
rows = device.query(QUERY).rows
check_result("after the sync", rows == expected_rows, f"{rows}, expected {expected_rows}")
device.close()
rows = cluster.client.open_replica(volume, directory).query(QUERY).rows
check_result("control: after reopening", rows == expected_rows, rows)
exit_with_status()
