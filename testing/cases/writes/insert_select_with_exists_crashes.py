"""Input: a device alternates an UPDATE with a blob parameter and an INSERT ... SELECT. That SELECT has an
EXISTS or a join, which finds an index entry and reads none of its columns.
Expected: (W2, W3, W14) every write commits, as in plain SQLite.
Fault: the description of the new row hashes that entry through an uninitialized pointer. The application's
process ends with SIGSEGV. Or the server's SQL worker does, and the write gets `LimitExceeded`.
"""

import subprocess
import sys

from support import MODES, Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, detail BLOB);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INTEGER, body TEXT);
    CREATE INDEX note_by_job ON note(job_id);
    CREATE TABLE report(job_id INTEGER);
    INSERT INTO job VALUES (1, 'open', NULL), (2, 'open', NULL);
    INSERT INTO note VALUES (1, 1, 'leak'), (2, 2, 'noise');"""
CONTROL_SQL = "SELECT note.id FROM job JOIN note NOT INDEXED ON job_id = job.id WHERE job.id < {}"
EXISTS_SQL = (
    "SELECT id FROM job WHERE EXISTS (SELECT 1 FROM note WHERE job_id = job.id) AND id < {}"
)
JOIN_SQL = "SELECT job.id FROM job CROSS JOIN note ON job_id = job.id WHERE job.id < {}"
DEVICE_PROGRAM = """
import random
import sys
import lazypage

volume, directory, query, mode = sys.argv[1:]
generator = random.Random(1)
replica = lazypage.Client().open_replica(volume, directory)
replica.query("PRAGMA integrity_check")
for index in range(300):
    print(index, flush=True)
    detail = generator.randbytes(generator.randrange(300, 1500))
    replica.execute("UPDATE job SET detail = ? WHERE id = 1", (detail,), mode=mode)
    replica.execute("INSERT INTO report " + query.format(index + 10), mode=mode)
"""
cluster = Cluster()
for name, query, modes in (
    ("control: no index", CONTROL_SQL, ["strict"]),
    ("EXISTS", EXISTS_SQL, MODES),
    ("join", JOIN_SQL, ["strict"]),
):
    for mode in modes:
        arguments = [cluster.create_volume(SETUP_SQL), cluster.create_path(), query, mode]
        command = [sys.executable, "-c", DEVICE_PROGRAM, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=100)
        check_result(
            f"{name}, {mode}",
            result.returncode == 0,
            f"exit code {result.returncode} in iteration {result.stdout.split()[-1:]} "
            f"{result.stderr.splitlines()[-1:]}",
        )
exit_with_status()
