"""K20 with stores. Input: six machines in three zones take writes. One zone falls silent, and 1 s later
the processes of another zone crash and restart. That happens before any voter is demoted.
Expected: every volume commits again without an operator, and before the silent stores count as dead.
No acknowledged row is lost. If the second zone's machines reboot instead, their shards wait.
"""

import signal
import time

from support import check_result, exit_with_status, get_json, wait_until
from support.zones import Writers, ZonedDeployment

VOLUMES = [f"volume{index}" for index in range(6)]
TUNING = '[tuning.placement]\ndemotion_timeout = "600s"\n[store_tuning]\ndead_timeout = "600s"'
deployment = ZonedDeployment(machine_count=6, shard_count=6, tables=TUNING)
assert deployment.start_machines("--bootstrap", timeout=90) and deployment.wait_for_stores()
for volume in VOLUMES:
    get_json("volume", "create", volume)
    assert deployment.run_sql(volume, "CREATE TABLE job(id)") == []
writers = Writers(deployment, VOLUMES)
assert writers.wait_for_commits()
assert wait_until(lambda: not get_json("cluster", "status").get("unsafe_placements"), timeout=60)

for machine_id in (1, 4):
    deployment.processes[machine_id].send_signal(signal.SIGSTOP)
time.sleep(1)
for crashed_ids in ((2, 5), (2, 3, 5, 6)):
    deployment.kill_machines(*crashed_ids)
    for machine_id in crashed_ids:
        deployment.start_machine(machine_id)
    check_result(f"commits after a crash of {crashed_ids}", writers.wait_for_commits(), "")
writers.stop_writing()

deployment.cut_power(2, 5)
for machine_id in (2, 5):
    deployment.start_machine(machine_id)
rows = deployment.run_sql(VOLUMES[0], "SELECT count(*) FROM job", "--timeout=6s")
check_result("a rebooted machine waits for all voters", isinstance(rows, str), rows)
for machine_id in (1, 4):
    deployment.processes[machine_id].send_signal(signal.SIGCONT)
assert deployment.wait_until_ready(timeout=90)
differences = writers.list_differences()
check_result("every acknowledged row exists once", not differences, differences)
exit_with_status()
