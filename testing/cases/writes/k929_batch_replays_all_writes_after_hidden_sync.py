"""Input: a device with a partial cache reads once, and then alternates a `script` UPDATE and a `checked` one of other
rows. Another device commits once to an unrelated table, or in the control does not.
Expected: the CPU time of a write does not grow with the number of earlier writes.
Fault: each `checked` write replays all writes since the read, so the batch takes quadratic time.
"""

import random
import time

from support import Cluster, build_series, check_result, exit_with_status

ROW_COUNT, ROUND_COUNT, PAIRS_PER_ROUND = 20_000, 6, 100
MAX_CPU_TIME_RATIO = 2.5
SETUP_SQL = f"""
    CREATE TABLE other(value);
    CREATE TABLE job(id INTEGER PRIMARY KEY, hours, padding);
    {build_series(ROW_COUNT)} INSERT INTO job SELECT n, 0, zeroblob(800) FROM series;"""
UPDATE_SQL = "UPDATE job SET hours = hours + 1 WHERE id = ?"

cluster = Cluster("--shards", 1)
for name, has_other_commit in (("control: no other commit", False), ("another commit", True)):
    volume, generator = cluster.create_volume(SETUP_SQL), random.Random(1)
    device = cluster.open_replica(volume)
    device.query("SELECT hours FROM job WHERE id = 1")
    if has_other_commit:
        cluster.client.execute_remote(volume, "INSERT INTO other VALUES (1)")
    cpu_times = []
    for _ in range(ROUND_COUNT):
        start_time = time.process_time()
        for mode in ("script", "checked") * PAIRS_PER_ROUND:
            device.execute(UPDATE_SQL, (generator.randint(1, ROW_COUNT),), mode=mode)
        cpu_times.append(round(time.process_time() - start_time, 2))
    check_result(name, min(cpu_times[-2:]) < MAX_CPU_TIME_RATIO * cpu_times[0], cpu_times)
exit_with_status()
