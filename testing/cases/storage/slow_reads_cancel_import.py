"""Input: S3 answers every request correctly, after 6 s. A file is imported with `--timeout=40s`. In the control, the delay is 3 s.
Expected (cli.md): the command exits 6 only after that long without progress. Release 0.4.0 imports the file in 13 s.
Fault: the node's probe of 5 s has a lasting fault, so each attempt is cancelled after 1 s, and no timeout is long enough.
"""

import sqlite3
import time
from contextlib import closing

from support import build_visits, check_result, describe_exit, exit_with_status
from support.storage import TunedCluster, start_faulty_s3_mock

FAULT_DETECTION_SECONDS = 15


def check_import(name: str, delay_seconds: int) -> None:
    s3_mock.inject_fault = lambda handler: time.sleep(delay_seconds)
    time.sleep(FAULT_DETECTION_SECONDS)
    result = cluster.run_client("import", path, f"delay-{delay_seconds}", "--timeout=40s")
    check_result(name, result.returncode == 0, describe_exit(result))


s3_mock = start_faulty_s3_mock()
cluster = TunedCluster(s3_mock=s3_mock)
with closing(sqlite3.connect(path := cluster.create_path())) as connection:
    connection.executescript(build_visits(10_000))
check_import("control: each request takes 3 s", 3)
check_import("each request takes 6 s", 6)
exit_with_status()
