"""Counts the S3 requests of a steady load on small, cached volumes, and prices a month of them.

Each wake of a random device syncs, reads one row and updates it. Needs the Python package.
"""

import random
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from s3_cluster import Cluster, create_parser

import lazypage

SECONDS_PER_MONTH = 30 * 86400
# Assumed prices in dollars: those of S3 Standard in us-east-1.
PUT_OR_LIST_PRICE, GET_PRICE = 5e-6, 0.4e-6
parser = create_parser(__doc__)
parser.add_argument("--machine-count", type=int, default=6)
parser.add_argument("--shard-count", type=int, default=800)
parser.add_argument("--volume-count", type=int, default=2000)
parser.add_argument("--wakes-per-s", type=float, default=200)
parser.add_argument("--duration-s", type=float, default=120)
options = parser.parse_args()
cluster = Cluster(options, options.shard_count, machine_count=options.machine_count)
client = lazypage.Client(cluster.client_path)
database_path = cluster.directory / "small.db"
with closing(sqlite3.connect(database_path)) as connection:
    connection.executescript("""
        CREATE TABLE job(id INTEGER PRIMARY KEY, version INT, note TEXT);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 20)
        INSERT INTO job SELECT n, 0, hex(randomblob(490)) FROM series""")


def create_replica(index: int) -> lazypage.Replica:
    client.import_file(database_path, f"volume{index}")
    return client.open_replica(f"volume{index}", cluster.directory / f"replica{index}")


def run_wake(replica: lazypage.Replica) -> None:
    replica.sync_and_query("SELECT version FROM job WHERE id = 1")
    replica.execute("UPDATE job SET version = version + 1 WHERE id = 1", mode="script")


def run_load(duration_s: float) -> float:
    """Returns the elapsed seconds."""
    start_time, futures = time.monotonic(), []
    with ThreadPoolExecutor(128) as pool:
        for index in range(int(options.wakes_per_s * duration_s)):
            time.sleep(max(0, start_time + index / options.wakes_per_s - time.monotonic()))
            futures.append(pool.submit(run_wake, random.choice(replicas)))
    for future in futures:
        future.result()
    return time.monotonic() - start_time


with ThreadPoolExecutor(64) as import_pool:
    replicas = list(import_pool.map(create_replica, range(options.volume_count)))
cluster.wait_until_layers_idle(4)
cluster.set_s3_delay(30)
run_load(15)
before = cluster.get_s3_counts()
elapsed_s = run_load(options.duration_s)
counts = cluster.get_s3_counts() - before
for name in ("put:checkpoints", "put:layers", "list", "get"):
    print(f"{name}: {counts[name] / elapsed_s:.1f} requests/s")
price = (counts["put"] + counts["list"]) * PUT_OR_LIST_PRICE + counts["get"] * GET_PRICE
print(f"${price / elapsed_s * SECONDS_PER_MONTH:.0f} a month")
