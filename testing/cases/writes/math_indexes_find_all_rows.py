"""Input: indexes on math functions, which plain SQLite, release 0.3.0 or the extension has built.
Expected: (P3.1, K120) every client finds each row through them, also offline after the upgrade.
Clients and the extension compute equal results. An ordinary file keeps the host's functions.
"""

import math
import sqlite3

from support import Cluster, build_series, check_result, connect_extension, exit_with_status
from support.deployment import Deployment, get_release_directory, run_release_program

ROW_COUNT = 20_000
ROWS_SQL = f"""CREATE TABLE site(x, sine AS (sin(x)));
    {build_series(ROW_COUNT)} INSERT INTO site SELECT n / 2001.0 FROM series;"""
INDEXES_SQL = """CREATE INDEX by_cosh ON site("COSH"(x)); CREATE INDEX by_sine ON site(sine);
    CREATE INDEX by_exactness ON site(x) WHERE asinh(sinh(x)) - x = 0"""
LOOKUP_SQL = """SELECT
    (SELECT count(*) FROM site a NOT INDEXED CROSS JOIN site b INDEXED BY by_cosh
        ON cosh(b.x) = cosh(a.x)),
    (SELECT count(*) FROM site a NOT INDEXED CROSS JOIN site b INDEXED BY by_sine
        ON b.sine = sin(a.x)),
    (SELECT count(*) FROM site INDEXED BY by_exactness WHERE asinh(sinh(x)) - x = 0)
        + (SELECT count(*) FROM site NOT INDEXED WHERE asinh(sinh(x)) != x),
    (SELECT * FROM pragma_integrity_check)"""
NAMES = "acos acosh asin asinh atan atanh cos cosh exp ln log log10 log2 sin sinh tan tanh"
CALLS = [f"{name}(x)" for name in NAMES.split()]
CALLS += [f"{name}(x, y)" for name in ("atan2", "log", "pow", "power")]
RESULTS_SQL = f"""WITH special(x) AS (VALUES (NULL), ('2'), ('a'), (x'31'), (0), (1), (-1), (9e999))
    SELECT {", ".join(CALLS)} FROM (SELECT x / 5 - 0.5 AS x, x AS y FROM site NOT INDEXED
        UNION ALL SELECT a.x, b.x FROM special a, special b)"""
RELEASE_PROGRAM = """
import subprocess, sys

executable, directory, sql = sys.argv[1:]
subprocess.run([executable, "volume", "create", "old"], check=True)
for sql in (sql, "PRAGMA integrity_check"):
    subprocess.run([executable, "sql", "old", sql, "--replica", directory], check=True)
"""


def check_lookups(name: str, rows: list[tuple[object, ...]]) -> None:
    check_result(name, list(rows[0]) == [ROW_COUNT] * 3 + ["ok"], rows)


def count_host_differences(connection: sqlite3.Connection) -> int:
    rows = connection.execute("SELECT x, cosh(x) FROM site NOT INDEXED")
    return sum(math.cosh(x) != result for x, result in rows)


cluster = Cluster("--shards", 1)
for name, file_sql, extension_sql in [
    ("import", ROWS_SQL + INDEXES_SQL, "DELETE FROM site WHERE x < 0"),
    ("UTF-16 import", f"PRAGMA encoding = 'UTF-16be'; {ROWS_SQL} {INDEXES_SQL}", "VACUUM"),
    ("built by the extension", ROWS_SQL, f"{INDEXES_SQL}; VACUUM"),
]:
    volume = cluster.create_volume(file_sql)
    connection = connect_extension(volume, directory := cluster.create_path())
    connection.executescript(extension_sql)
    check_lookups(f"{name}: client", cluster.read_committed_rows(volume, LOOKUP_SQL))
    check_lookups(f"{name}: extension", connection.execute(LOOKUP_SQL).fetchall())
    check_result(f"{name}: portable", count := count_host_differences(connection), count)
rows = connection.execute(RESULTS_SQL).fetchall()
client_rows = cluster.read_committed_rows(volume, RESULTS_SQL)
differences = [pair for pair in zip(rows, client_rows, strict=True) if pair[0] != pair[1]]
check_result("equal results", not differences, differences[:1])

host = sqlite3.connect("file::memory:", uri=True)
host.execute("ATTACH ? AS volume", (f"file:{volume}?vfs=lazypage&replica={directory}",))
check_lookups("attached volume", host.execute(LOOKUP_SQL).fetchall())
host = sqlite3.connect(f"file:{cluster.create_path()}", uri=True)
host.executescript(ROWS_SQL + INDEXES_SQL)
volume = cluster.create_volume("CREATE TABLE note(body)")
host.execute("ATTACH ? AS volume", (f"file:{volume}?vfs=lazypage&replica={cluster.create_path()}",))
check_lookups("ordinary file", host.execute(LOOKUP_SQL).fetchall())
check_result("ordinary file: host's functions", not (count := count_host_differences(host)), count)

executable = get_release_directory().parent / "release-0.3.0" / "lazypage"
deployment = Deployment(executable=executable)
assert deployment.start_machines("--bootstrap"), "the cluster did not start"
directory = deployment.create_path()
run_release_program(RELEASE_PROGRAM, executable, directory, ROWS_SQL + INDEXES_SQL)
deployment.upgrade_servers()
connection = connect_extension("old", directory, "&offline=1")
check_lookups("upgrade: offline", connection.execute(LOOKUP_SQL).fetchall())
connection.executescript("""UPDATE site SET x = x + 100 WHERE rowid % 100 = 0;
    SELECT lazypage_set_offline(0); SELECT lazypage_sync()""")
check_lookups("upgrade: extension", connection.execute(LOOKUP_SQL).fetchall())
check_lookups("upgrade: client", deployment.run_sql("old", LOOKUP_SQL))
check_result("upgrade: portable", count := count_host_differences(connection), count)
rows = deployment.run_sql("old", "SELECT count(*) FROM site WHERE x > 100")
check_result("upgrade: the queued COMMIT", rows == [[ROW_COUNT // 100]], rows)
exit_with_status()
