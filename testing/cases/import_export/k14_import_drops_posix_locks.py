"""K14. Only the type stub of `import_file` states this limit.
Input: a process reads a counter in BEGIN IMMEDIATE with module sqlite3, calls `import_file` on that
file, and then stores the counter plus 1. Meanwhile another process tries to add 10.
Expected: (O19, O21) the import only reads its source, so the other process gets `database is locked`.
bb9feb3: the import releases the transaction's lock. Both processes commit, and the 10 is lost.
"""

import contextlib
import sqlite3
import subprocess
import sys

from support import Cluster, capture_error, check_result, exit_with_status

WRITER = """import sqlite3, sys
sqlite3.connect(sys.argv[1], timeout=0.2).executescript('UPDATE counter SET value = value + 10')"""

cluster = Cluster("--shards", 1)
for name, is_imported in (
    ("control: no import", False),
    ("an import during the transaction", True),
):
    path = cluster.create_path()
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript("CREATE TABLE counter(value); INSERT INTO counter VALUES (0)")
        connection.execute("BEGIN IMMEDIATE")
        [(value,)] = connection.execute("SELECT value FROM counter")
        if is_imported:
            capture_error(cluster.client.import_file, path, path.name)
        writer = subprocess.run([sys.executable, "-c", WRITER, path], capture_output=True)
        connection.execute("UPDATE counter SET value = ?", (value + 1,))
        connection.execute("COMMIT")
    [(value,)] = sqlite3.connect(path).execute("SELECT value FROM counter")
    expected = 1 if writer.returncode else 11
    check_result(name, value == expected, f"{value=}, {expected=}")
exit_with_status()
