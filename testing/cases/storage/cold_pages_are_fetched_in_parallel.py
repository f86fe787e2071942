"""Input: statements on scattered rows, with empty caches and 100 ms for each read from S3.
Expected: the servers wait for far fewer reads than there are rows, also in a worker process. A query
whose reads depend on each other takes longer than its timeout, and succeeds.
"""

import sqlite3
import threading
import time

from support import build_series, check_result, exit_with_status
from support.storage import TunedCluster, start_faulty_s3_mock

ROW_COUNT = 100_000
# The rows of one site are 3 MB apart.
SITE = f"(id * 7919 % {ROW_COUNT} / 10)"
SELECTED_ROW_COUNT = 200
CHAIN_SQL = f"""WITH RECURSIVE chain(id, length) AS (SELECT 1, 0 UNION ALL
    SELECT (job.id + job.version * 2011) % {ROW_COUNT}, length + 1 FROM chain JOIN job USING (id)
    WHERE length < 45) SELECT max(length) FROM chain"""

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster("disk_cache_bytes = 0", s3_mock, machine_count=1)
path = cluster.create_path()
sqlite3.connect(path).executescript(f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY, version, note);
    {build_series(ROW_COUNT)} INSERT INTO job SELECT n, 1, randomblob(900) FROM series;
    CREATE INDEX job_by_site ON job({SITE})""")
cluster.get_json("import", path, "jobs")
cluster.get_json("gc", "jobs")
lock, counts = threading.Lock(), {"pending": 0, "waits": 0}


def delay_read(handler) -> None:
    """Counts the periods in which a read is pending."""
    if handler.command == "GET" and "/layers/" in handler.path:
        with lock:
            counts["waits"] += counts["pending"] == 0
            counts["pending"] += 1
        time.sleep(0.1)
        with lock:
            counts["pending"] -= 1


def open_cold_replica(timeout_s: float):
    cluster.restart_machines(1)
    replica = cluster.create_client(timeout=timeout_s).open_replica("jobs", cluster.create_path())
    replica.sync()
    counts["waits"] = 0
    return replica


s3_mock.inject_fault = delay_read
condition = f"{SITE} BETWEEN 100 AND {100 + SELECTED_ROW_COUNT // 10 - 1}"
query = f"SELECT sum(version) FROM job WHERE {condition}"
# The subquery exceeds the CPU time of an inline run.
long_query = f"{query} AND ({build_series(200_000)} SELECT count(*) FROM series)"
for name, sql in (("an inline query", query), ("a query in a worker", long_query)):
    with open_cold_replica(60) as replica:
        rows = replica.query(sql).rows
    check_result(name, rows == [(SELECTED_ROW_COUNT,)] and counts["waits"] <= 50, (rows, counts))

with open_cold_replica(3) as replica:
    start_time = time.monotonic()
    rows = replica.query(CHAIN_SQL).rows
    elapsed_s = time.monotonic() - start_time
check_result("dependent reads outlast the timeout", rows == [(45,)] and elapsed_s > 3, elapsed_s)

with open_cold_replica(60) as replica:
    replica.execute(f"UPDATE job SET version = 2 WHERE {condition}", mode="script")
    wait_count = counts["waits"]
    rows = replica.query(query).rows
check_result("an update", rows == [(2 * SELECTED_ROW_COUNT,)] and wait_count <= 50, wait_count)
exit_with_status()
