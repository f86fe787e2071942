"""Input: a device queues an INSERT. A migration then drops, renames or adds columns.
Expected: the write commits if it stores the recorded values, and uses no dropped or renamed column. One that has left a dropped
column to a default other than NULL is refused, and commits after "mine". No value of a dropped column is lost silently.
Fault: another state, or other rows.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE note(id INTEGER PRIMARY KEY, unused, body, flag DEFAULT 7, size AS (length(body)));"""
NAMED = "INSERT INTO note(body) VALUES ('seal')"
UNNAMED = "INSERT INTO main.note AS n VALUES (NULL, 'value', 'seal', 1)"
# The INSERT, the changes of ALTER TABLE, and the step after which the write commits.
SCENARIOS = (
    (NAMED, ["DROP unused"], "sync"),
    (NAMED, ["RENAME flag TO other"], "sync"),
    (NAMED, ["DROP unused", "RENAME flag TO other", "ADD added DEFAULT 1"], "sync"),
    (NAMED, ["DROP flag"], "mine"),
    (UNNAMED, ["ADD added DEFAULT 1", "ADD more"], "sync"),
    (UNNAMED, ["RENAME unused TO other"], "never"),
    (UNNAMED, ["DROP unused"], "never"),
    (UNNAMED, ["DROP unused", "ADD added"], "never"),
    ("INSERT INTO note(unused, body) VALUES ('value', 'seal')", ["DROP unused"], "never"),
)

cluster = Cluster("--shards", 1)
for sql, changes, expected_step in SCENARIOS:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(sql)
    cluster.open_replica(volume).execute(";".join(f"ALTER TABLE note {it}" for it in changes))
    step = "mine" if device.sync().conflicts else "sync"
    for conflict in device.list_conflicts():
        capture_error(device.resolve_conflict, conflict, "mine")
    step = "never" if device.sync().conflicts else step
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    is_correct = step == expected_step and rows == [("seal",)] * (step != "never")
    check_result(f"{sql}: {changes}", is_correct, (step, rows))
exit_with_status()
