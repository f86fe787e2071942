"""Input: a default DB-API transaction has changed over 16 MiB of pages. The process forks a child, which makes no
lazypage call and ends with `sys.exit(0)`. The parent then commits. The control child ends with `os._exit(0)`.
Expected (B1, PY10, RS9): the commit has the whole transaction, and the volume passes `integrity_check`.
Fault: the child's destructor rolls the transaction back in the temporary file that it shares with the parent. The
parent commits a mix of old and new pages, and gets an acknowledgement. The volume is then corrupt.
"""

import contextlib
import sqlite3
import subprocess
import sys

from support import Cluster, build_series, capture_error, check_result, exit_with_status

ROW_COUNT = 3000
SETUP_SQL = f"""
    CREATE TABLE photo(id INTEGER PRIMARY KEY, content);
    {build_series(ROW_COUNT)} INSERT INTO photo SELECT n, printf('%.2000c', 'o') FROM series"""
CONTENT_QUERY = (
    "SELECT substr(content, 1, 1), substr(content, -1), count(*) FROM photo GROUP BY 1, 2"
)
APPLICATION = """
import os, sys
import lazypage

volume, directory, exit_function = sys.argv[1:]
connection = lazypage.connect(volume, directory)
connection.execute("UPDATE photo SET content = printf('%.12000c', 'n')")
if (child_pid := os.fork()) == 0:
    eval(exit_function)(0)
os.waitpid(child_pid, 0)
connection.commit()
"""

cluster = Cluster()
for prefix, exit_function in [("control: ", "os._exit"), ("", "sys.exit")]:
    volume = cluster.create_volume(SETUP_SQL)
    arguments = [volume, cluster.create_path(), exit_function]
    subprocess.run([sys.executable, "-c", APPLICATION, *arguments], check=True, timeout=60)
    cluster.client.export_file(volume, path := cluster.create_path())
    with contextlib.closing(sqlite3.connect(path)) as connection:
        results = [
            capture_error(lambda sql: connection.execute(sql).fetchall(), sql)[0]
            for sql in (CONTENT_QUERY, "PRAGMA integrity_check(1)")
        ]
    check_result(prefix + exit_function, results == [[("n", "n", ROW_COUNT)], [("ok",)]], results)
exit_with_status()
