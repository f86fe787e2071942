"""Input: a program has a WAL database open, with an empty log. The operator deletes the database
file, but not its side files, and exports a volume to that path. The program then commits.
Expected: the export is refused, or its file keeps the volume's rows (O22, K216).
fd75f69: it exits with 0, and SQLite applies the program's log to the export. 973fb6c refuses it.
"""

import sqlite3
import subprocess

from support import (
    Cluster,
    build_visits,
    check_result,
    describe_exit,
    exit_with_status,
    run_lazypage,
)

cluster = Cluster()
volume = cluster.create_volume(build_visits(500))

for name, is_deleted in (("control: the file exists", False), ("the file is deleted", True)):
    connection = sqlite3.connect(path := cluster.create_path(), isolation_level=None)
    connection.executescript(
        "PRAGMA journal_mode = WAL; CREATE TABLE job(id); PRAGMA wal_checkpoint(TRUNCATE)"
    )
    if is_deleted:
        path.unlink()
    export = run_lazypage("export", volume, path)
    connection.execute("CREATE TABLE note(id)")
    command = ["sqlite3", path, "SELECT count(*) FROM visit"]
    query = subprocess.run(command, capture_output=True, text=True, check=False)
    actual = f"{describe_exit(export)}; {describe_exit(query)}"
    check_result(name, export.returncode or query.stdout == "500\n", actual)
exit_with_status()
