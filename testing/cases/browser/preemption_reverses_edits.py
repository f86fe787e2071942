"""Input: during an outage of 4 s, a thread's execute() of the note "first" waits for a page. 1 s
later, queue_script() sets the note to "second". Both have one read token, or the first inserts the
row. There is no other device.
Expected (P7.4, W6, P8.1): the note ends as "second", as at bb9feb3, or a write is refused.
063d084: the queued write preempts the earlier one, which runs again behind it. Both succeed, and
the note ends as "first".
"""

import time

import lazypage
from support import (
    Cluster,
    Relay,
    build_visits,
    check_result,
    exit_with_status,
    start_call,
    upload_outbox,
)

NOTE_SQL = "CREATE TABLE note(id INTEGER PRIMARY KEY, text); INSERT INTO note VALUES (1, '');"
UPDATE_SQL = "UPDATE note SET text = 'first' WHERE id = 1"
cluster = Cluster()
relay = Relay(cluster)
for name, first_sql, note_id, outage_duration in [
    ("control: an outage below the preemption delay", UPDATE_SQL, 1, 0.1),
    ("two edits on one read token", UPDATE_SQL, 1, 4),
    ("an insert and an update of its row", "INSERT INTO note VALUES (2, 'first')", 2, 4),
]:
    volume = cluster.create_volume(build_visits(3000) + NOTE_SQL)
    replica = cluster.open_replica(volume, lazypage.Client(relay.write_config()))
    query = f"SELECT text FROM note WHERE id = {note_id}"
    read_token = replica.query(query).read_token
    based_on = read_token if note_id == 1 else None
    relay.is_dropping_all = True
    sql = f"{first_sql}; UPDATE visit SET counter = 1 WHERE id = 2000"
    calls = [start_call(replica.execute, sql, based_on=based_on)]
    time.sleep(outage_duration / 4)
    sql = f"UPDATE note SET text = 'second' WHERE id = {note_id}"
    calls.append(start_call(replica.queue_script, sql, based_on=based_on))
    time.sleep(3 * outage_duration / 4)
    relay.is_dropping_all = False
    errors = [error for call in calls if (error := call.result()[1])] + upload_outbox(replica)
    rows = cluster.read_committed_rows(volume, query)
    check_result(name, rows == [("second",)] or errors, f"committed {rows}, errors {errors}")
exit_with_status()
