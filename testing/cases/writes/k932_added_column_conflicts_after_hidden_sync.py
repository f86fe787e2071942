"""Input: a device reads a job. Another device adds a column. The device commits 20 unrelated writes, so that it syncs
unrequested, or none in the control. It then deletes the job in `checked` mode.
Expected (write-modes.md): an added column that has its default is no conflict.
Fault: `Conflict` from the device.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    CREATE TABLE counter(value);
    INSERT INTO job VALUES (1, 'open');
    INSERT INTO counter VALUES (0);"""

cluster = Cluster("--shards", 1)
for name, write_count in (("control: no hidden sync", 0), ("a hidden sync", 20)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.query("SELECT * FROM job")
    cluster.client.execute_remote(volume, "ALTER TABLE job ADD priority")
    for _ in range(write_count):
        device.execute("UPDATE counter SET value = value + 1", mode="checked")
    _, error = capture_error(device.execute, "DELETE FROM job WHERE id = 1", mode="checked")
    check_result(name, not error, error)
exit_with_status()
