"""Input: another device has committed to an unrelated table. During an outage of 3.5 s, a thread
calls execute(retry=True), and another calls queue_script().
Expected (W1, N1, C22): both commit, as at bb9feb3.
063d084: the queued write depends on the stale attempt, and is Blocked. If both change one row, the
next attempt depends on that blocked write, so the `retry` write fails with Blocked too.
"""

import time

import lazypage
from support import Cluster, Relay, check_result, exit_with_status, start_call, upload_outbox

SETUP_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0); CREATE TABLE other(value)"
INCREMENT_SQL = "UPDATE counter SET value = value + 1"
cluster = Cluster()
relay = Relay(cluster)
for name, sql, mode, is_stale in [
    ("control: no other commit", INCREMENT_SQL, "checked", False),
    ("a checked increment", INCREMENT_SQL, "checked", True),
    ("a script increment", INCREMENT_SQL, "script", True),
    ("independent inserts", "INSERT INTO counter VALUES (1)", "checked", True),
]:
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_resident_replica(volume, lazypage.Client(relay.write_config()))
    if is_stale:
        cluster.open_replica(volume).execute("INSERT INTO other VALUES (1)")
    relay.is_dropping_all = True
    calls = [start_call(replica.execute, sql, retry=True)]
    time.sleep(1)
    calls.append(start_call(replica.queue_script, sql, mode=mode))
    time.sleep(2.5)
    relay.is_dropping_all = False
    errors = [error for call in calls if (error := call.result()[1])] + upload_outbox(replica)
    rows = cluster.read_committed_rows(volume, "SELECT sum(value) FROM counter")
    check_result(name, rows == [(2,)] and not errors, f"committed {rows}, errors {errors}")
exit_with_status()
