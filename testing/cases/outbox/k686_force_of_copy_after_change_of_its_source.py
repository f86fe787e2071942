"""Input: a device queues a copy of a draft with an edit, and is refused for that edit. It then changes or deletes a
draft, and forces the write. If that is refused, it keeps mine or forces it again.
Expected: the first force never stores another text than the device copied, and commits if the copied draft is
unchanged. "mine" then stores the copied text, and a second force runs the SQL on the current rows.
Fault: the first force commits without the text.
"""

import itertools

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE draft(id INTEGER PRIMARY KEY, body TEXT);
    CREATE TABLE report(id INTEGER PRIMARY KEY, body TEXT);
    INSERT INTO job VALUES (1, 'open');
    INSERT INTO draft VALUES (1, 'valve replaced'), (2, 'other');"""
COPY_SQL = """UPDATE job SET status = 'done' WHERE id = 1;
    INSERT INTO report(body) SELECT body FROM draft WHERE id = 1"""
COPIED_ROWS = [("valve replaced",)]
# Each with the reports after a second force, or None if the first one commits.
NEWER_WRITES = {
    "DELETE FROM draft WHERE id = 2": None,
    "DELETE FROM draft WHERE id = 1": [],
    "UPDATE draft SET body = '' WHERE id = 1": [("",)],
}

cluster = Cluster("--shards", 1)
for sql, is_queued, action in itertools.product(NEWER_WRITES, (False, True), ("mine", "force")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(COPY_SQL)
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office'")
    [write] = device.sync().conflicts
    device.queue_script(sql)
    if not is_queued:
        device.sync()
    device.force_write(write.transaction_id)
    report = device.sync()
    assert not report.forced, "only the force of another copy of the replica is listed there"
    failed_writes = report.conflicts
    for write in failed_writes:
        if action == "force":
            device.force_write(write.transaction_id)
        else:
            device.resolve_conflict(device.list_conflicts()[0], "mine")
    assert not device.sync().conflicts
    forced_rows = NEWER_WRITES[sql]
    expected = COPIED_ROWS if forced_rows is None or action == "mine" else forced_rows
    rows = cluster.read_committed_rows(volume, "SELECT body FROM report")
    statuses = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result(
        f"{sql}, queued {is_queued}, {action}",
        (rows, statuses, len(failed_writes)) == (expected, [("done",)], forced_rows is not None),
        (rows, statuses, len(failed_writes)),
    )
exit_with_status()
