"""Input: a refused write blocks a `script` write that assigns a note to all completed jobs. The device commits a newer
note of job 2. It releases the script by "mine", or by a discard and a retry. Before the upload, the office completes
job 2. In the control, it does not.
Expected: job 2 keeps its newer note, and job 1 gets the older one, if necessary after another "mine".
Fault: the script is sent without expectations, and overwrites the newer note.
"""

import itertools

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, note TEXT);
    INSERT INTO job VALUES (1, 'open', ''), (2, 'open', '');"""

cluster = Cluster("--shards", 1)
for action, has_other_commit in itertools.product(("mine", "retry"), (False, True)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode="checked")
    device.execute("UPDATE job SET note = 'older' WHERE status = 'done'", mode="script")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    upload_outbox(device)
    refused_write, blocked_write = device.list_outbox()
    device.execute("UPDATE job SET note = 'newer' WHERE id = 2", mode="checked")
    if action == "retry":
        device.discard_write(refused_write.transaction_id)
        device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode="checked")
        device.retry_write(blocked_write.transaction_id)
    else:
        device.resolve_conflict(device.list_conflicts()[0], "mine")
    if has_other_commit:
        cluster.client.execute_remote(volume, "UPDATE job SET status = 'done' WHERE id = 2")
    refusal_count = len(device.sync().conflicts)
    for conflict in device.list_conflicts():
        device.resolve_conflict(conflict, "mine")
    assert not device.sync().conflicts
    rows = cluster.read_committed_rows(volume, "SELECT note FROM job ORDER BY id")
    is_correct = rows == [("older",), ("newer",)] and refusal_count == has_other_commit
    check_result(f"{action}, other commit {has_other_commit}", is_correct, (rows, refusal_count))
exit_with_status()
