"""Input: a device reads a job. Another device changes it, and a sync with the device's own writes brings that
commit. The device goes offline, and updates the job with a supplied id. That call is then repeated.
Expected (P2): every call gets `Conflict`, the outbox lists nothing, and the other device's value stays. A new id commits.
Fault: only the device has refused the first call, so its id has no outcome, and the repetition commits.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE note(body);
    INSERT INTO job VALUES (1, 'open');"""
UPDATE_SQL, QUERY_SQL = "UPDATE job SET status = 'done' WHERE id = 1", "SELECT status FROM job"

cluster = Cluster("--shards", 1)
for repetition in ("offline", "online", "after a restart", "on another replica", "with retry"):
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    tablet = cluster.client.open_replica(volume, directory)
    tablet.sync()
    tablet.query(QUERY_SQL)
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled' WHERE id = 1")
    for _ in range(40):  # Every 17th write carries a sync.
        tablet.execute("INSERT INTO note VALUES (1)", mode="script")
    tablet.set_offline(True)
    options = {"mode": "checked", "transaction_id": str(uuid.uuid4())}
    _, error = capture_error(tablet.execute, UPDATE_SQL, **options)
    is_refused = error and error.kind == "Conflict" and not tablet.list_outbox()
    check_result(f"{repetition}: the first call", is_refused, error)
    if repetition == "after a restart":
        tablet.close()
        tablet = cluster.client.open_replica(volume, directory)
    tablet.set_offline(repetition == "offline")
    if repetition == "on another replica":
        tablet.sync()
        tablet = cluster.open_resident_replica(volume)
    if repetition != "with retry":
        _, error = capture_error(tablet.execute, UPDATE_SQL, **options)
        tablet.set_offline(False)
        refusals = tablet.sync().conflicts + tablet.list_outbox()
        rows = cluster.read_committed_rows(volume, QUERY_SQL)
        is_refused = error and error.kind == "Conflict" and not refusals
        check_result(repetition, is_refused and rows == [("cancelled",)], (error, refusals, rows))
        options["transaction_id"] = str(uuid.uuid4())
    _, error = capture_error(
        tablet.execute, UPDATE_SQL, retry=repetition == "with retry", **options
    )
    rows = cluster.read_committed_rows(volume, QUERY_SQL)
    check_result(
        f"{repetition}: the next attempt", not error and rows == [("done",)], (error, rows)
    )
exit_with_status()
