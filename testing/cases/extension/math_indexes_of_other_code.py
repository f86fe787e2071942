"""Input: files whose indexes on math functions plain SQLite has built: a new one, and an export
after REINDEX. They enter a volume by import, the backup API or raw pages. Some indexes also need
a function of the application.
Expected: (P3.1, K120) every lookup finds all rows. An import and a backup rebuild the indexes if
they can. Otherwise the volume computes exactly as plain SQLite does on the same bytes.
"""

import itertools
import sqlite3
from pathlib import Path

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    get_json,
)

ROW_COUNT = 500
PAGE_SIZE = 4096
SITE_SQL = f"""CREATE TABLE site(x); CREATE INDEX by_cosh ON site(cosh(x));
    {build_series(ROW_COUNT)} INSERT INTO site SELECT n / 97.0 FROM series"""
LOOKUP_SQL = """SELECT cosh(a.x) FROM site a NOT INDEXED CROSS JOIN site b INDEXED BY by_cosh
    ON cosh(b.x) = cosh(a.x) ORDER BY a.rowid"""


def add_function(connection: sqlite3.Connection) -> sqlite3.Connection:
    connection.create_function("negate", 1, lambda value: -value, deterministic=True)
    return connection


def create_file(is_export: bool, needs_function: bool) -> Path:
    path = cluster.create_path()
    if is_export:
        cluster.client.export_file(cluster.create_volume(SITE_SQL), path)
    connection = add_function(sqlite3.connect(path))
    connection.executescript("REINDEX" if is_export else SITE_SQL)
    if needs_function:
        connection.execute("CREATE INDEX by_negation ON site(negate(cosh(x)))")
    connection.close()
    return path


def copy_file(method: str, path: Path) -> str:
    volume = cluster.create_path().name
    if method == "import":
        cluster.client.import_file(path, volume)
        return volume
    get_json("volume", "create", volume)
    if method == "backup":
        connection = add_function(connect_extension(volume, cluster.create_path()))
        sqlite3.connect(path).backup(connection)
        rows = connection.execute(LOOKUP_SQL).fetchall()
        check_result("the connection of the backup", len(rows) == ROW_COUNT, len(rows))
        return volume
    content, arguments = path.read_bytes(), []
    for index in range(len(content) // PAGE_SIZE):
        page_path = cluster.create_path()
        page_path.write_bytes(content[index * PAGE_SIZE : (index + 1) * PAGE_SIZE])
        arguments.append(f"{index}={page_path}")
    get_json("page", "commit", volume, "--base", 0, *arguments)
    return volume


cluster = Cluster("--shards", 1)
portable_rows = cluster.read_committed_rows(cluster.create_volume(SITE_SQL), LOOKUP_SQL)
for method, is_export, needs_function in itertools.product(
    ["import", "backup", "raw pages"], [False, True], [False, True]
):
    name = f"{method}, {is_export=}, {needs_function=}"
    path = create_file(is_export, needs_function)
    plain_rows = add_function(sqlite3.connect(path)).execute(LOOKUP_SQL).fetchall()
    assert len(plain_rows) == len(portable_rows) == ROW_COUNT and plain_rows != portable_rows
    if method == "backup" and is_export and needs_function:
        _, error = capture_error(copy_file, method, path)
        check_result(f"{name}: refused", isinstance(error, sqlite3.Error), error)
        continue
    volume = copy_file(method, path)
    expected = [plain_rows if needs_function else portable_rows]
    # The first sync on a node rebuilds the indexes of raw pages, and the later ones do not.
    expected += [plain_rows] if method == "raw pages" else []
    rows = cluster.read_committed_rows(volume, LOOKUP_SQL)
    check_result(f"{name}: client", rows in expected, len(rows))
    connection = add_function(connect_extension(volume, cluster.create_path()))
    rows = connection.execute(LOOKUP_SQL).fetchall()
    check_result(f"{name}: extension", rows in expected, len(rows))
exit_with_status()
