"""Input: a cluster of four machines runs. For a drill, the disks of machines 1 to 3 are copied, and
started at other addresses with a cluster file that lists only those three. The drill overwrites
each volume's rows, runs `gc`, and is stopped. The original is then restarted.
Expected: the copy deletes no object of the original (S4), whose rows are unchanged (B1, P1.2).
Fault: the copy finds the original's machine 4 in its stored topology and store membership, and that
machine accepts its requests. On S3, the drill's writes commit in the original. With stores the
result is racy: the same, a halted shard, a volume with deleted layers, or sometimes no damage.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status, start_s3_mock
from support.deployment import Deployment

TABLES = '[tuning]\nretention = "0s"\nlease = "1s"'
VOLUMES = [f"jobs{index}" for index in range(6)]


def run_scenario(uses_s3: bool, copy_count: int) -> tuple[bool, object]:
    s3_mock = start_s3_mock() if uses_s3 else None
    original = Deployment(4, shard_count=4, tables=TABLES, s3_mock=s3_mock)
    assert original.start_machines("--bootstrap")
    for volume in VOLUMES:
        original.run_client("volume", "create", volume, check=True)
        assert original.run_sql(volume, "CREATE TABLE job AS SELECT 'first' AS name") == []
    time.sleep(8)  # The shards are idle after their checkpoints.
    copy = Deployment(copy_count, shard_count=4, tables=TABLES, s3_mock=s3_mock)
    shutil.copytree(original.directory / "keys", copy.directory / "keys", dirs_exist_ok=True)
    copy.initialize_cluster()
    for process in original.processes.values():
        process.send_signal(signal.SIGSTOP)
    shutil.copytree(original.directory / "data", copy.directory / "data")
    for process in original.processes.values():
        process.send_signal(signal.SIGCONT)

    def run_drill(volume: str) -> None:
        for _ in range(4):
            copy.run_sql(volume, "UPDATE job SET name = name || ' drill'", "--timeout=2s")
            time.sleep(1.5)  # The writer's lease expires.
            copy.run_client("gc", volume, "--timeout=2s")

    copy.start_machines(timeout=12)
    list(ThreadPoolExecutor(len(VOLUMES)).map(run_drill, VOLUMES))
    copy.kill_machines()
    time.sleep(5)  # The original's stores run a repair round.
    original.kill_machines()
    original.start_machines(timeout=15)
    rows = {it: original.run_sql(it, "SELECT * FROM job", "--timeout=3s") for it in VOLUMES}
    failures = {volume: it for volume, it in rows.items() if it != [["first"]]}
    return not failures, failures


SCENARIOS = {
    "control: S3, a copy of all four machines": (True, 4),
    "control: stores, a copy of all four machines": (False, 4),
    "S3, a copy of three machines": (True, 3),
    "stores, a copy of three machines": (False, 3),
}
results = ThreadPoolExecutor(len(SCENARIOS)).map(lambda it: run_scenario(*it), SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
