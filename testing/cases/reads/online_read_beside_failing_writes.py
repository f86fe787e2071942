"""Input: one thread of an online replica sends `script` writes that violate a constraint. Another reads their table.
Expected: each read returns the committed rows.
Fault: `NotResident`, because of a write that was submitted while the read was waiting for an earlier one.
"""

import threading

from support import Cluster, capture_error, check_result, exit_with_status, start_call

WRITE_COUNT = 300

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    "CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1)"
)
device = cluster.open_resident_replica(volume)
has_finished = threading.Event()


def collect_read_results() -> set[str]:
    results: set[str] = set()
    while not (has_finished.is_set() and results):
        result, error = capture_error(device.query, "SELECT id FROM job")
        results.add(str(error or result.rows))
    return results


calls = [start_call(collect_read_results) for _ in range(2)]
for _ in range(WRITE_COUNT):
    assert capture_error(device.execute, "INSERT INTO job VALUES (1)", mode="script")[1]
has_finished.set()
for call in calls:
    check_result("the results of the reads", call.result()[0] == {"[(1,)]"}, call.result())
exit_with_status()
