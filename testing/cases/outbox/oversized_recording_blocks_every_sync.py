"""Input: offline, 65 small writes, a `checked` import of just under 16 MiB into a table that is not
resident, and one more small write. The import's recording exceeds MAX_SCRIPT_BYTES.
Expected: a sync decides every write, and commits the small ones.
Fault: every sync fails with LimitExceeded.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SCHEMA = """
    CREATE TABLE counter(value); INSERT INTO counter VALUES (0);
    CREATE TABLE note(id INTEGER PRIMARY KEY, body); INSERT INTO note VALUES (1, '');
    CREATE TABLE part(stock); INSERT INTO part VALUES (0);"""
cluster = Cluster()

for name, row_count in (("control: recording fits", 16000), ("oversized recording", 16500)):
    volume = cluster.create_volume(SCHEMA)
    device = cluster.open_replica(volume)
    device.query("SELECT * FROM counter")
    device.set_offline(True)
    for _ in range(65):
        device.execute("UPDATE counter SET value = value + 1", mode="checked")
    inserts = f"INSERT INTO note(body) VALUES ('{'x' * 960}');" * row_count
    device.execute(f"UPDATE part SET stock = stock + 1; {inserts}", mode="checked")
    device.execute("UPDATE counter SET value = value + 1", mode="checked")
    results = [capture_error(upload_outbox, device) for _ in range(3)]
    rows = cluster.read_committed_rows(volume, "SELECT value, count(*) FROM counter, note")
    check_result(name, results[-1][1] is None, (rows, len(device.list_outbox()), results))
exit_with_status()
