"""A queued strict write has an ignored insert and then a real one. Another device deletes the row of the former.

Expected: `mine` commits the inserted tag, or fails (W19, W20).
Fault: `mine` succeeds, but the write is refused again each time, as a conflict without rows.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.connectors import MAX_RECOVERY_ROUND_COUNT

SETUP_SQL = """
    CREATE TABLE tag(id INTEGER PRIMARY KEY, name UNIQUE);
    CREATE TABLE link(tag_id);
    INSERT INTO tag VALUES (1, 'a'), (2, 'b');"""
INSERT_SQL = "INSERT INTO tag(name) VALUES ('c'); INSERT INTO link VALUES (last_insert_rowid())"

cluster = Cluster()
for name, prefix in [
    ("control: no ignored insert", ""),
    ("ignored insert", "INSERT OR IGNORE INTO tag(name) VALUES ('a');"),
]:
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    replica.execute(prefix + INSERT_SQL, mode="strict")
    [(tag_id,)] = replica.query("SELECT tag_id FROM link").rows
    replica.execute(f"UPDATE tag SET name = 'd' WHERE id = {tag_id}", mode="strict")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("DELETE FROM tag WHERE id = 1")
    for _ in range(MAX_RECOVERY_ROUND_COUNT):
        refusals = upload_outbox(replica)
        for conflict in replica.list_conflicts()[:1]:
            replica.resolve_conflict(conflict, "mine")
    rows = cluster.read_committed_rows(volume, "SELECT name FROM tag JOIN link ON tag_id = id")
    check_result(name, rows == [("d",)], f"committed {rows}, refusals {refusals}")
exit_with_status()
