"""Input: a WAL-mode database is open in one process. Another process is killed in the fsync of its COMMIT,
or (control) before its COMMIT. SQLite shows that transaction to nobody, and the next writer overwrites its
frames. The database is imported while the first process (a) is idle, or (b) commits one transaction.
Expected: the volume has one committed state of the source. Only in (b) may the import be refused (O21).
bb9feb3: the import exits 0. In (a) the volume has the killed transaction, which the source never has.
In (b) the volume is corrupt: pages of one table are stored at the page indexes of another.
Requires cc.
"""

import contextlib
import os
import sqlite3
import subprocess
import sys

from support import (
    EXECUTABLE,
    Cluster,
    Relay,
    check_result,
    compile_library,
    exit_with_status,
    wait_until,
)

KILLING_SHIM = """#include <signal.h>
#include <stdlib.h>
int fdatasync(int fd) { return getenv("KILL_IN_FSYNC") ? raise(SIGKILL) : 0; }
int fsync(int fd) { return fdatasync(fd); }"""
KILLED_WRITER = """import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("PRAGMA synchronous = FULL; BEGIN; UPDATE job SET version = 3")
if sys.argv[2] == "before":
    os.kill(os.getpid(), 9)
os.environ["KILL_IN_FSYNC"] = "1"
connection.execute("COMMIT")"""
SETUP = """PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0;
    CREATE TABLE job(version, body); CREATE TABLE invoice(version, body);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 100)
    INSERT INTO job SELECT 2, printf('job %.900c', 'j') FROM series;
    INSERT INTO invoice SELECT 2, printf('inv %.900c', 'i') FROM job"""
STATE_QUERY = """SELECT 'job', version, substr(body, 1, 3), count(*) FROM job GROUP BY 2, 3
    UNION ALL SELECT 'invoice', version, substr(body, 1, 3), count(*) FROM invoice GROUP BY 2, 3"""

cluster, library = Cluster(), compile_library(KILLING_SHIM)
relay = Relay(cluster)
for name, kill_time, has_concurrent_commit in (
    ("control: killed before COMMIT, concurrent commit", "before", True),
    ("control: killed before COMMIT, idle source", "before", False),
    ("killed in fsync, concurrent commit", "fsync", True),
    ("killed in fsync, idle source", "fsync", False),
):
    path = cluster.create_path()
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as source:
        source.executescript(SETUP)
        command = [sys.executable, "-c", KILLED_WRITER, path, kill_time]
        assert subprocess.run(command, env={**os.environ, "LD_PRELOAD": library}).returncode == -9
        committed_states = [source.execute(STATE_QUERY).fetchall()]
        # The import opens its source before it sends its first request.
        relay.is_holding_replies, flow_count = True, relay.flow_count
        command = [EXECUTABLE, "import", path, path.name, "--config", relay.write_config()]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        wait_until(lambda: relay.flow_count > flow_count or process.poll() is not None)
        if has_concurrent_commit:
            source.execute("UPDATE invoice SET version = 4")
        committed_states.append(source.execute(STATE_QUERY).fetchall())
        relay.is_holding_replies = False
        exit_code = process.wait()
    state = None if exit_code else cluster.read_committed_rows(path.name, STATE_QUERY)
    summary = f"exit {exit_code}, volume {state}, source {committed_states[-1]}"
    check_result(name, (exit_code and has_concurrent_commit) or state in committed_states, summary)
exit_with_status()
