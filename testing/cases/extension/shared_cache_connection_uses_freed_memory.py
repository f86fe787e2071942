"""Input: two connections of the extension open one URI with `cache=shared`, or (control) without it.
(a) The second is closed, and the first reads a page that is not resident.
(b) The second names another `replica` directory, is offline, and commits a row.
Expected: (a) the query returns its rows; (b) the row is in the outbox of the second directory (C31, P7.1).
Opening may instead be refused.
bb9feb3: (a) the extension calls sqlite3_next_stmt on the closed connection, and the process gets SIGSEGV;
(b) the row is queued in the first directory.
"""

import os
import subprocess
import sys

from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    describe_exit,
    exit_with_status,
)

PROGRAM = """import sys
from support import capture_error, connect_extension
first, _ = capture_error(connect_extension, *sys.argv[1:])
second, error = capture_error(connect_extension, *sys.argv[1:])
if not error:
    second.close()
    unrelated_buffers = [b"x" * size for size in range(600, 1200, 8) for _ in range(10)]
    print(first.execute("SELECT * FROM job").fetchall())"""
cluster = Cluster()
for name, options in (("control: private cache", ""), ("shared cache", "&cache=shared")):
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    command = [sys.executable, "-c", PROGRAM, volume, cluster.create_path(), options]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, env=environment)
    check_result(f"{name}: read after closing", result.returncode == 0, describe_exit(result))

    directories = [cluster.create_path() for _ in range(2)]
    for directory in directories:
        cluster.run_sql(volume, directory, "SELECT * FROM job", check=True)
    opened = [
        capture_error(connect_extension, volume, path, f"&offline=1{options}")
        for path in directories
    ]
    if any(error for _, error in opened):
        continue
    opened[1][0].execute("INSERT INTO job VALUES ('new')")
    for connection, _ in opened:
        connection.close()
    counts = [len(cluster.client.open_replica(volume, path).list_outbox()) for path in directories]
    check_result(f"{name}: queued writes by directory", counts == [0, 1], counts)
exit_with_status()
