"""B2, P2.4: a write is applied twice after an operator has raised `outcome_retention` or `lease`.

Input: a `script` write is queued before its replica's first sync, and the directory is backed up.
The write commits, and its outcome record expires under a short retention. The operator restores
the default retention with a rolling restart. The backup then syncs.
Expected: the write is `unknown`, and the table has one row for it.
Control: the same restart without a change of the settings.
"""

import shutil
import time

from support import capture_error, check_result, exit_with_status
from support.consensus import ServeCluster

SHORT_TUNING = 'retention = "1s"\nlease = "2s"\noutcome_retention = "2s"'


def count_payments(later_tuning: str) -> tuple[int, list[str]]:
    cluster = ServeCluster(shard_count=1, tuning=SHORT_TUNING)
    cluster.bootstrap_machines()
    [volume] = cluster.create_volumes(1)
    client, directory, backup = (
        cluster.create_client(),
        cluster.create_path(),
        cluster.create_path(),
    )
    with client.open_replica(volume, directory) as replica:
        replica.queue_script("INSERT INTO job VALUES ('payment')", mode="script")
    shutil.copytree(directory, backup)
    with client.open_replica(volume, directory) as replica:
        assert len(replica.sync().committed) == 1
    for _ in range(3):
        assert cluster.run_sql(volume, "INSERT INTO job VALUES ('other')") == []
    time.sleep(4)
    assert cluster.run_client("gc", volume).returncode == 0
    cluster.tuning = later_tuning
    for machine_id in cluster.machine_ids:
        cluster.stop_machines(machine_id)
        cluster.start_machines(machine_id)
        assert cluster.wait_until_ready(*cluster.machine_ids)
    with client.open_replica(volume, backup) as replica:
        capture_error(replica.sync)
        states = [write.state for write in replica.list_outbox()]
    [[count]] = cluster.run_sql(volume, "SELECT count(*) FROM job WHERE name = 'payment'")
    cluster.kill_machines(*cluster.machine_ids)
    return count, states


control = count_payments(SHORT_TUNING)
print("control:", control)
assert control == (1, ["unknown"])
result = count_payments("")
check_result("the write is applied once (row count, outbox)", result[0] == 1, result)
exit_with_status()
