"""Input: `outcome_retention`, `lease` and `retention` are 1 s. A transaction id is supplied again, for a new write, after
its outcome record has expired and `gc` has dropped it. The volume has not been idle for 10 s in between.
Expected: the write is decided (P2.3: "an id supplied again after that is a new write"). A refusal is a decision too.
bb9feb3: the sync times out with exit 6, and a thread of the leader spins until seconds after the client has left. The sequencer has
the id among its last 8,192 decisions and answers `LookUpAgain`; the lookup finds no record and submits it again.
"""

import os
import time
import uuid

from support import (
    EXIT_UNAVAILABLE,
    check_result,
    describe_exit,
    exit_with_status,
    read_process_tree,
)
from support.storage import TunedCluster

cluster = TunedCluster('retention = "1s"\nlease = "1s"\noutcome_retention = "1s"')
time.sleep(4)  # The placement of the leader settles. A new leader would forget the id.
cluster.get_json("volume", "create", "jobs")
cluster.get_json("sql", "jobs", "CREATE TABLE job(note)", "--replica", cluster.create_path())


def insert_row(transaction_id):
    """Queues a write on a new synced replica, and returns the result of its next sync."""
    replica = ("--replica", cluster.create_path())
    cluster.get_json("sync", "jobs", *replica)
    flags = ("--mode=script", "--offline", "--transaction-id", transaction_id)
    cluster.get_json("sql", "jobs", "INSERT INTO job VALUES (1)", *replica, *flags)
    return cluster.run_client("sync", "jobs", *replica, "--timeout=8s", time_limit=20)


def get_cpu_seconds():
    stats = [read_process_tree(it.pid)[it.pid] for it in cluster.processes.values()]
    return sum(int(fields[13]) + int(fields[14]) for fields in stats) / os.sysconf("SC_CLK_TCK")


reused_id = uuid.uuid4()
assert insert_row(reused_id).returncode == 0 and insert_row(uuid.uuid4()).returncode == 0
time.sleep(3)
cluster.get_json("gc", "jobs")
for name, transaction_id in (("control: a new id", uuid.uuid4()), ("the expired id", reused_id)):
    result = insert_row(transaction_id)
    check_result(
        f"{name} is decided",
        result.returncode not in (EXIT_UNAVAILABLE, None),
        describe_exit(result),
    )
    start_seconds = get_cpu_seconds()
    time.sleep(4)
    cpu_seconds = get_cpu_seconds() - start_seconds
    check_result(
        f"{name} leaves the servers idle", cpu_seconds < 2, f"{cpu_seconds:.1f} s of CPU in 4 s"
    )
exit_with_status()
