"""Input: several volumes have one schema, with statistics and a partial index that uses LIKE. A device
with a `read` token for one of them runs PRAGMA case_sensitive_like = ON and a query. Devices of the
other volumes then run plain queries and writes. Finally, one replica runs the pragma in one call, syncs a
schema change, and queries without the pragma.
Expected: the pragma affects no other handle, so those calls succeed (L7, W15, A3). It still applies to
its own call, on a volume whose schema has no LIKE (control).
bb9feb3: some fail with "malformed database schema", from the node's pooled connection. On that replica,
every later query fails with it.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, visit_count, photo);
    CREATE INDEX open_job ON job(visit_count) WHERE status LIKE 'open%';
    INSERT INTO job VALUES (1, 'open', 0, zeroblob(20000));
    ANALYZE;"""
QUERY = "SELECT length(hex(photo)) FROM job"
ROUND_COUNT = 10


def read_and_write(volume):
    with cluster.open_replica(volume) as replica:
        replica.query(QUERY)
        replica.execute("UPDATE job SET visit_count = visit_count + 1", mode="script")


cluster = Cluster()
own_volume, *other_volumes = (cluster.create_volume(SETUP_SQL) for _ in range(13))
for name, prefix in (("control", ""), ("pragma", "PRAGMA case_sensitive_like = ON;")):
    errors = []
    for _ in range(ROUND_COUNT):
        for _ in range(
            8
        ):  # Each new connection may be served by another thread, with its own pool.
            with cluster.open_replica(own_volume, create_client(own_volume, "read")) as replica:
                capture_error(replica.query, prefix + QUERY)
        errors += filter(None, (capture_error(read_and_write, it)[1] for it in other_volumes))
    call_count = ROUND_COUNT * len(other_volumes)
    check_result(name, not errors, f"{len(errors)} of {call_count} calls fail: {errors[:1]}")

    volume = cluster.create_volume(SETUP_SQL.replace("ANALYZE;", ""))
    replica = cluster.open_resident_replica(volume)
    capture_error(replica.query, prefix + "SELECT 1")
    cluster.open_replica(volume).execute("CREATE TABLE note(body)")
    replica.sync()
    errors = [capture_error(replica.query, QUERY)[1] for _ in range(3)]
    check_result(f"{name}, the same replica", not any(errors), errors)

volume = cluster.create_volume(
    "CREATE TABLE job(status); INSERT INTO job VALUES ('open'), ('OPEN');"
)
replica = cluster.open_replica(volume, create_client(volume, "read"))
sql = "PRAGMA case_sensitive_like = ON; SELECT status FROM job WHERE status LIKE 'open'"
result, error = capture_error(replica.query, sql)
check_result(
    "control: the pragma applies", not error and result.rows == [("open",)], error or result.rows
)
exit_with_status()
