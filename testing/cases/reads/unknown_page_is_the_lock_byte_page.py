"""Input: a volume has exactly 1 GiB, or (control) one page less. Offline, a queued write changes an index that
is not resident. A query through the extension then reads that index.
Expected: SQLITE_IOERR_READ, as for any missing page (C32), or the rows including the queued write.
bb9feb3: SQLITE_CORRUPT. The page that stands for unknown pages is SQLite's lock-byte page.
Requires 1 GiB of temporary space.
"""

import contextlib
import sqlite3

from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)

PAGE_BYTES = 4096
cluster = Cluster("--shards", 1)
source = sqlite3.connect(path := cluster.create_path(), isolation_level=None)
source.executescript(
    f"PRAGMA synchronous = OFF; CREATE TABLE padding(content); {build_visits(5000)}"
)
for name, page_count in (
    ("control", 2**30 // PAGE_BYTES - 1),
    ("exactly_1_gib", 2**30 // PAGE_BYTES),
):
    while (missing_count := page_count - source.execute("PRAGMA page_count").fetchall()[0][0]) > 0:
        byte_count = max(PAGE_BYTES // 3, min(10**8, (missing_count - 3) * PAGE_BYTES * 9 // 10))
        source.execute("INSERT INTO padding VALUES (zeroblob(?))", (byte_count,))
    assert missing_count == 0
    cluster.client.import_file(path, name)
    with cluster.client.open_replica(name, directory := cluster.create_path()) as device:
        device.query("SELECT * FROM visit WHERE id = 5")
        device.set_offline(True)
        device.execute("UPDATE visit SET owner = 400 WHERE id = 5")
    with contextlib.closing(connect_extension(name, directory, "&offline=1")) as connection:
        sql = "SELECT id FROM visit WHERE owner = 400"
        rows, error = capture_error(lambda: connection.execute(sql).fetchall())
    expected_rows = source.execute(f"{sql} OR id = 5 ORDER BY id").fetchall()
    is_correct = (
        error.sqlite_errorname == "SQLITE_IOERR_READ" if error else sorted(rows) == expected_rows
    )
    check_result(name, is_correct, f"{error.sqlite_errorname}: {error}" if error else rows)
path.unlink()
exit_with_status()
