"""Input: a device's write of a price is refused for a second statement. Offline, the device queues a newer price, and
keeps mine. The newer write is refused, and the device discards it. In the control, "mine" follows the discard.
Expected (C7): the job has the older price, since only that write commits.
Fault: "mine" has left out the older price for the queued one, so the job has neither.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, price); INSERT INTO job VALUES (1, 0);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, state); INSERT INTO gate VALUES (1, 0), (2, 0);"""
WRITE_SQL = "UPDATE gate SET state = 'device' WHERE id = :gate_id; UPDATE job SET price = :price"

cluster = Cluster("--shards", 1)
for name, is_resolved_first in (("control", False), ("mine before the discard", True)):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(WRITE_SQL, {"gate_id": 1, "price": 9})
        cluster.client.execute_remote(volume, "UPDATE gate SET state = 'office' WHERE id = 1")
        assert device.sync().conflicts
        device.set_offline(True)
        newer = device.queue_script(WRITE_SQL, {"gate_id": 2, "price": 5})
        cluster.client.execute_remote(volume, "UPDATE gate SET state = 'office' WHERE id = 2")
        if is_resolved_first:
            device.resolve_conflict(device.list_conflicts()[0], "mine")
        device.set_offline(False)
        device.sync()
        device.discard_write(newer.transaction_id)
        device.sync()
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
        failed_writes = device.sync().conflicts
    rows = cluster.read_committed_rows(volume, "SELECT price FROM job")
    check_result(name, rows == [(9,)] and not failed_writes, (rows, failed_writes))
exit_with_status()
