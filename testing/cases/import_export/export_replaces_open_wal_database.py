"""Input: a reporting program has an earlier export open in WAL mode, and has only read it, so its
`-wal` file is empty. `lazypage export` writes a newer snapshot to the same path. The program then
commits one row, and another process opens the path.
Expected: the export is refused, as it is for a `-wal` file with content, or the exported file stays
a valid SQLite database with the volume's rows (O22, F7).
bb9feb3: `find_side_file` ignores an empty `-wal` file and the `-shm` file, so the export exits 0.
Both files stay beside the new database, and SQLite applies the old database's pages to it.
"""

import sqlite3
import subprocess

from support import (
    Cluster,
    build_series,
    check_result,
    describe_exit,
    exit_with_status,
    run_lazypage,
)

ROW_COUNT = 2000
cluster = Cluster("--shards=1")
for name in ("control: closed", "control: -wal with content", "empty -wal"):
    volume, path = cluster.create_volume("CREATE TABLE job(note)"), cluster.create_path()
    run_lazypage("export", volume, path, check=True)
    connection = sqlite3.connect(path, isolation_level=None)
    connection.execute("PRAGMA journal_mode = WAL").fetchall()
    connection.execute("SELECT * FROM job").fetchall()
    if name == "control: closed":
        connection.close()
    elif name == "control: -wal with content":
        connection.execute("INSERT INTO job VALUES ('local')")

    insert = f"{build_series(ROW_COUNT)} INSERT INTO job SELECT hex(randomblob(50)) FROM series"
    cluster.run_sql(volume, cluster.create_path(), insert, check=True)
    export = run_lazypage("export", volume, path)
    if name != "control: closed":
        connection.execute("INSERT INTO job VALUES ('local')")
    command = ["sqlite3", str(path), "SELECT count(*) FROM job; PRAGMA integrity_check"]
    reader = subprocess.run(command, capture_output=True, text=True)
    connection.close()
    check_result(
        f"{name}: the export is refused, or its file has all rows",
        export.returncode == 1 or reader.stdout.split() == [str(ROW_COUNT), "ok"],
        f"{describe_exit(export)}; sqlite3 prints {reader.stdout.split()} {reader.stderr}",
    )
exit_with_status()
