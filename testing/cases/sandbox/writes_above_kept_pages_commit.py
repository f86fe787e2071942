"""Input: a device that lacks its pages queues eight `checked` writes offline, and syncs. The first six each store 50 MB
of other pages, which together exceed what a node keeps for the recordings of one exchange. Another device commits first.
Expected (P5.1): each write is within its own limits, so all commit.
Fault: the node records `LimitExceeded` for the writes after 256 MiB.
"""

from support import Cluster, build_series, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open'), (2, 'open');
    CREATE TABLE photo(id INTEGER PRIMARY KEY, body);
    CREATE TABLE note(body);"""
INSERT_SQL = (
    f"{build_series(50)} INSERT INTO photo(body) SELECT printf('%.*c', 1000000, 'x') FROM series"
)
QUERY = "SELECT (SELECT count(*) FROM photo), count(*) FROM job WHERE status = 'done'"

cluster = Cluster("--shards", "1")
volume = cluster.create_volume(SETUP_SQL)
with cluster.open_replica(volume) as replica:
    replica.set_offline(True)
    for sql in (
        *[INSERT_SQL] * 6,
        *(f"UPDATE job SET status = 'done' WHERE id = {it}" for it in (1, 2)),
    ):
        replica.execute(sql, mode="checked")
    cluster.client.execute_remote(volume, "INSERT INTO note VALUES ('office')")
    refusals = upload_outbox(replica)
rows = cluster.client.query_remote(volume, QUERY).rows
check_result("every write commits", not refusals and rows == [(300, 2)], f"{rows}, {refusals[:2]}")
exit_with_status()
