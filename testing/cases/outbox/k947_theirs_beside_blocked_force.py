"""Input: a device forces a refused write, and then the write that it has blocked. The first one violates a constraint,
which blocks the second. It is forced again, and commits. A newer refused write assigns the same cell.
Expected: each resolution ends the conflict, which has the newer write and the blocked force. The older value never
replaces the chosen one, and the other changes of both writes commit once.
Fault: "theirs" and a supplied value fail with "may overwrite a chosen value", although the replica is online.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT); INSERT INTO job VALUES (1, 'open');
    CREATE TABLE marker(id INTEGER PRIMARY KEY, name TEXT UNIQUE)"""
WRITE_SQL = "UPDATE job SET status = :name WHERE id = 1; INSERT INTO marker(name) VALUES (:name)"
RESOLUTIONS = [("theirs", "first"), ("mine", "newer"), ({"status": "supplied"}, "supplied")]

cluster = Cluster("--shards", 1)
for resolution, expected_status in RESOLUTIONS:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    for names in (("first", "second"), ("newer",)):
        for name in names:
            device.queue_script(WRITE_SQL, {"name": name})
        cluster.client.execute_remote(volume, f"UPDATE job SET status = 'office before {name}'")
        device.sync()
    first, second, _ = device.list_outbox()
    cluster.client.execute_remote(volume, "INSERT INTO marker(name) VALUES ('first')")
    device.force_write(first.transaction_id)
    device.force_write(second.transaction_id)
    _, first, _ = device.sync().conflicts
    cluster.client.execute_remote(volume, "DELETE FROM marker")
    device.force_write(first.transaction_id)
    states = [write.state for write in device.sync().conflicts]
    assert states == ["refused", "blocked"], states
    [conflict] = device.list_conflicts()
    _, error = capture_error(device.resolve_conflict, conflict, resolution)
    failed_count = len(device.sync().conflicts)
    statuses = cluster.read_committed_rows(volume, "SELECT status FROM job")
    names = cluster.read_committed_rows(volume, "SELECT name FROM marker ORDER BY name")
    check_result(
        str(resolution),
        (error, failed_count, statuses, names)
        == (None, 0, [(expected_status,)], [("first",), ("newer",), ("second",)]),
        (error, failed_count, statuses, names),
    )
exit_with_status()
