"""Input: a background write changes an indexed column. A later write copies the first row of a scan of
that index, and does not name the column.
Expected: (P7.4) the later write sees the order that the background write has left.
Fault: it overtakes the background write, and copies another row.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, rank INT, photo BLOB, title TEXT);
    INSERT INTO job(rank) VALUES (1), (2); CREATE INDEX job_by_rank ON job({});
    CREATE TABLE pick(job_id); CREATE TABLE request(name);
    CREATE VIEW ranked AS SELECT id FROM job INDEXED BY job_by_rank;
    CREATE TRIGGER pick_job AFTER INSERT ON request
    BEGIN INSERT INTO pick SELECT id FROM ranked LIMIT 1; END"""
PICK_SQL = "INSERT INTO pick SELECT id FROM job {} LIMIT 1"

cluster = Cluster("--shards", 1)
for name, key_sql, sql in (
    ("INDEXED BY", "rank", PICK_SQL.format("INDEXED BY job_by_rank")),
    ("the planner's choice", "rank", PICK_SQL.format("")),
    ("an expression", "rank + 1", PICK_SQL.format("INDEXED BY job_by_rank")),
    ("a trigger and a view", "rank", "INSERT INTO request VALUES ('first')"),
):
    volume = cluster.create_volume(SETUP_SQL.format(key_sql))
    with cluster.open_resident_replica(volume) as device:
        update_sql = "UPDATE job SET rank = 3, photo = ? WHERE id = 1"
        device.queue_script(update_sql, [os.urandom(300_000)], background=True)
        device.queue_script(sql, mode="script")
        refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT job_id FROM pick")
    check_result(name, rows == [(2,)] and not refusals, f"{rows=}, {refusals=}")
exit_with_status()
