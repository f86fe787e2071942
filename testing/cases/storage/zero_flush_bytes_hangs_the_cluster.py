"""Input: `flush_bytes = 0` in `[tuning]`, then `volume create`, a commit and a read.
Expected: `cluster init` or `serve` exits with an error that names `flush_bytes`, or all three calls succeed (R1).
bb9feb3: all nodes report ready, and `volume create` never returns, whatever its `--timeout`. With no unflushed byte the
flush loop never waits, and starves the other loops of its task.
"""

import json
import subprocess

from support import check_result, describe_exit, exit_with_status
from support.storage import TunedCluster

for name, flush_bytes in (("control: flush_bytes = 1", 1), ("flush_bytes = 0", 0)):
    try:
        cluster = TunedCluster(f"flush_bytes = {flush_bytes}")
    except (subprocess.CalledProcessError, AssertionError) as error:
        message = (
            error.stderr.decode()
            if isinstance(error, subprocess.CalledProcessError)
            else str(error)
        )
        check_result(
            f"{name}: only 0 is refused, by the key's name",
            flush_bytes == 0 and "flush_bytes" in message,
            message,
        )
        continue
    result = cluster.run_client("volume", "create", "jobs", "--timeout=8s", time_limit=30)
    check_result(f"{name}: a volume is created", result.returncode == 0, describe_exit(result))
    if result.returncode != 0:
        continue
    for sql, expected_rows in (
        ("CREATE TABLE job AS SELECT 7 AS id", []),
        ("SELECT id FROM job", [[7]]),
    ):
        result = cluster.run_client(
            "sql", "jobs", sql, "--json", "--replica", cluster.create_path(), time_limit=30
        )
        is_correct = result.returncode == 0 and json.loads(result.stdout)["rows"] == expected_rows
        check_result(f"{name}: {sql}", is_correct, describe_exit(result))
exit_with_status()
