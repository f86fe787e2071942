"""Input: a device's event is refused for a second statement. A trigger copies each event's price to the job. Offline, the
device queues a newer event, and keeps mine, or repeats that after a sync. The newer write is refused, and the device
discards it. In the control, the newer write commits.
Expected (C7): the job has the price of the newest event that has committed.
Fault: the resolved write stores the price of the discarded event.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, price); INSERT INTO job VALUES (1, 0);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, state); INSERT INTO gate VALUES (1, 0), (2, 0);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, price);
    CREATE TRIGGER copy_price AFTER INSERT ON event
    BEGIN UPDATE job SET price = new.price WHERE id = new.job_id; END;"""
WRITE_SQL = """UPDATE gate SET state = 'device' WHERE id = :gate_id;
    INSERT INTO event VALUES (NULL, 1, :price)"""

cluster = Cluster("--shards", 1)
for name, is_refused, expected_price in (("control", False, 5), ("a discarded write", True, 9)):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(WRITE_SQL, {"gate_id": 1, "price": 9})
        cluster.client.execute_remote(volume, "UPDATE gate SET state = 'office' WHERE id = 1")
        assert device.sync().conflicts
        device.set_offline(True)
        newer = device.queue_script(WRITE_SQL, {"gate_id": 2, "price": 5})
        if is_refused:
            cluster.client.execute_remote(volume, "UPDATE gate SET state = 'office' WHERE id = 2")
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "mine")
        assert not error or "sync first" in str(error), error
        device.set_offline(False)
        device.sync()
        if is_refused:
            device.discard_write(newer.transaction_id)
        device.sync()
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
        failed_writes = device.sync().conflicts
    rows = cluster.read_committed_rows(volume, "SELECT price FROM job")
    check_result(name, rows == [(expected_price,)] and not failed_writes, (rows, failed_writes))
exit_with_status()
