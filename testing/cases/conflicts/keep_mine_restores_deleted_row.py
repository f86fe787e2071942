"""Offline, an INSERT OR IGNORE finds its tag, and a later statement deletes that tag. Another device deletes it too.

Expected: after `mine`, the tag is absent, as on both devices (W19, W20).
Fault: `mine` runs the ignored insert, and the DELETE does not reach the new rowid.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.connectors import JOBS_SQL, MAX_RECOVERY_ROUND_COUNT

SETUP_SQL = "CREATE TABLE tag(id INTEGER PRIMARY KEY, name UNIQUE); INSERT INTO tag VALUES (1, 'a'), (2, 'b');"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = 101"
INSERT_SQL = f"INSERT OR IGNORE INTO tag(name) VALUES ('a'); {UPDATE_SQL}"
DELETE_SQL = "DELETE FROM tag WHERE name = 'a'"

cluster = Cluster()
for mode in ("checked", "strict"):
    for name, writes in [
        ("control: no ignored insert", [UPDATE_SQL, DELETE_SQL]),
        ("same write", [f"{INSERT_SQL}; {DELETE_SQL}"]),
        ("later write", [INSERT_SQL, DELETE_SQL]),
    ]:
        volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
        replica = cluster.open_resident_replica(volume)
        replica.set_offline(True)
        for sql in writes:
            replica.execute(sql, mode=mode)
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute(DELETE_SQL)
        for _ in range(MAX_RECOVERY_ROUND_COUNT):
            upload_outbox(replica)
            for conflict in replica.list_conflicts()[:1]:
                replica.resolve_conflict(conflict, "mine")
        rows = cluster.read_committed_rows(volume, "SELECT name FROM tag")
        check_result(f"{name}, {mode}", rows == [("b",)], rows)
exit_with_status()
