"""K11. It follows from L5.
Input: a device has read the table `part`, but not its unique index or the table `job`. Offline, it
inserts a part with a taken serial, or with a job that does not exist, and reads `part`.
Expected: (B9, L1) the insert or the read fails, as with all pages resident. No read shows two rows
with one serial. L5 defers the check of the job to the server, so the orphan shows, its write is
counted in `assumed_write_count`, and the server refuses it.
bb9feb3: the read shows two rows with one serial, or the orphan. The server later refuses the write.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1);
    CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, job_id REFERENCES job);
    INSERT INTO part VALUES (1, 'A', 1);"""
QUERY = "SELECT serial, job_id FROM part"

cluster = Cluster("--shards", 1)
for prefix, open_replica in (
    ("control: ", cluster.open_resident_replica),
    ("", cluster.open_replica),
):
    for name, values in (("taken serial", "'A', 1"), ("unknown job", "'B', 99")):
        device = open_replica(cluster.create_volume(SETUP_SQL))
        device.query(QUERY)
        device.set_offline(True)
        capture_error(device.execute, f"INSERT INTO part(serial, job_id) VALUES ({values})")
        result, error = capture_error(device.query, QUERY)
        refusals = upload_outbox(device)
        actual = f"{error or result.rows}, {refusals=}"
        if prefix or name == "taken serial":
            check_result(prefix + name, error or result.rows == [("A", 1)], actual)
        else:
            counts = (len(result.rows), result.assumed_write_count, len(refusals))
            check_result(name, counts == (2, 1, 1), actual)
        result = device.query(QUERY)
        assert (result.rows, result.assumed_write_count) == ([("A", 1)], 0)
exit_with_status()
