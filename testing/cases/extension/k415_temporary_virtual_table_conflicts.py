"""Input: an offline COMMIT reads a temporary table, and updates a job. Another device adds a note.
Expected: no conflict is listed.
Fault: the blob handle of FTS5 or R*Tree counts as the application's, so the note is listed.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

cluster = Cluster()
for name, definition, condition in (
    ("control: plain", "TABLE temp.item(id, low, high)", "low > 1"),
    ("FTS5", "VIRTUAL TABLE temp.item USING fts5(id, low, high)", "item MATCH '2'"),
    ("R*Tree", "VIRTUAL TABLE temp.item USING rtree(id, low, high)", "low > 1"),
):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"""CREATE {definition}; INSERT INTO item VALUES (1, 2, 3);
        BEGIN; SELECT * FROM item WHERE {condition};
        UPDATE job SET status = 'done' WHERE id = 101; COMMIT""")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO note(body) VALUES (1)")
    conflicts = recover_commits(connection)
    check_result(name, not conflicts, f"{len(conflicts)} conflicts")
exit_with_status()
