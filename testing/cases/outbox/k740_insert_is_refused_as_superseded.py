"""Input: a `script` write inserts a child without a parent, and is refused. The device commits a write whose changes
exceed the limit of a recording. It retries the insert before and after the office has inserted the parent.
Expected: no retry fails, because an insert replaces no value. The second one commits.
Fault: the first fails with "can overwrite a value that a later write of this device has assigned".
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INT REFERENCES job, body);
    {build_series(6000)} INSERT INTO note SELECT n, NULL, '' FROM series;"""

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(SETUP_SQL)
device = cluster.open_resident_replica(volume)
cluster.client.execute_remote(volume, "INSERT INTO job VALUES (7)")
device.sync()
device.query("SELECT * FROM job")
device.queue_script("INSERT INTO note(job_id, body) VALUES (7, 'child')", mode="script")
cluster.client.execute_remote(volume, "DELETE FROM job")
[write] = device.sync().conflicts
device.execute("UPDATE note SET body = 'newer'", mode="checked")
_, error = capture_error(device.retry_write, write.transaction_id)
check_result("the retry is queued", not error, error)
[write] = device.sync().conflicts
cluster.client.execute_remote(volume, "INSERT INTO job VALUES (7)")
device.retry_write(write.transaction_id)
assert not device.sync().conflicts
rows = cluster.read_committed_rows(volume, "SELECT body FROM note WHERE job_id = 7")
check_result("it commits with its parent", rows == [("child",)], rows)
exit_with_status()
