"""Measures reads of scattered rows with empty caches, on S3 with a 30 ms delay.

Needs the Python package.
"""

import sqlite3

from s3_cluster import Cluster, create_parser

import lazypage

parser = create_parser(__doc__)
parser.add_argument("--size-mb", type=int, default=2000)
parser.add_argument("--round-count", type=int, default=3)
options = parser.parse_args()
cluster = Cluster(options, shard_count=3)
row_count = options.size_mb * 1000
site = f"(id * 7919 % {row_count} / 10)"  # Each site has ten scattered rows.
source_path = cluster.directory / "source.db"
source = sqlite3.connect(source_path)
source.executescript(f"""
    PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
    CREATE TABLE job(id INTEGER PRIMARY KEY, version INT, note TEXT);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
    INSERT INTO job SELECT n, 1, hex(randomblob(490)) FROM series;
    CREATE INDEX job_by_site ON job({site})""")
source.close()
cluster.get_json("import", source_path, "large")
source_path.unlink()
cluster.wait_until_layers_idle(6)
cluster.set_s3_delay(30)


def select_sites(first_site: int, selected_row_count: int) -> str:
    return f"{site} BETWEEN {first_site} AND {first_site + selected_row_count // 10 - 1}"


def measure_query(label: str, condition: str, expected_sum: int) -> None:
    """Runs a query on a new replica."""
    client = lazypage.Client(cluster.client_path)
    directory = cluster.directory / f"replica{len(list(cluster.directory.iterdir()))}"

    def run_query() -> None:
        rows = replica.query(f"SELECT sum(version) FROM job WHERE {condition}").rows
        assert rows == [(expected_sum,)], rows

    with client.open_replica("large", directory) as replica:
        replica.sync()
        try:
            cluster.measure_call(label, run_query)
        except lazypage.Error as error:
            print(f"  {label}: {error!r}")


def measure_update(first_site: int) -> None:
    sql = f"UPDATE job SET version = 2 WHERE {select_sites(first_site, 100)}"
    client = lazypage.Client(cluster.client_path)
    with client.open_replica("large", cluster.directory / "writer") as replica:
        replica.sync()
        cluster.measure_call("an update of 100 rows", lambda: replica.execute(sql, mode="script"))


for round_index in range(options.round_count):
    print(f"round {round_index}")
    cluster.restart_machines()
    measure_query("the first row", "id = 77777 AND version = 1", 1)
    measure_query("100 rows", select_sites(2000, 100), 100)
    measure_update(5000 + 10 * round_index)
    cluster.restart_machines()
    measure_query("1,000 rows as the first query", select_sites(3000, 1000), 1000)
    measure_query("10,000 rows", select_sites(10_000, 10_000), 10_000)
    cluster.restart_machines(keeps_caches=True)
    measure_query("1,000 rows after a restart", select_sites(3000, 1000), 1000)
