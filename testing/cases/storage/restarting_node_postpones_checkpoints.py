"""Input: default tuning. A device commits five times a second, while the shard's preferred leader
is restarted every 15 s. The other two nodes stay up, and every commit succeeds.
Expected: a checkpoint about 30 s after a change (O13, configuration.md), as without restarts.
bb9feb3: none in 65 s. Each new leader starts its timers anew, so a rebuild would lose every commit
since the restarts began, up to 16 MiB of log.
"""

import threading
import time

import lazypage
from support import check_result, exit_with_status, start_call, start_s3_mock, wait_until
from support.storage import TunedCluster

DURATION_S, RESTART_INTERVAL_S = 65, 15


def commit_until(replica: lazypage.Replica, stop_event: threading.Event) -> int:
    commit_count = 0
    while not stop_event.wait(0.2):
        replica.execute("INSERT INTO job VALUES (1)", mode="script")
        commit_count += 1
    return commit_count


def observe_checkpoints(has_restarts: bool) -> tuple[int, int]:
    """Returns the number of new checkpoints and of commits after DURATION_S."""
    s3_mock = start_s3_mock()
    cluster = TunedCluster(s3_mock=s3_mock)

    def list_checkpoints() -> set[str]:
        return {name for name in list(s3_mock.objects) if "/checkpoints/" in name}

    client = cluster.create_client()
    client.create_volume("jobs")
    replica = client.open_replica("jobs", cluster.create_path())
    replica.sync()
    replica.execute("CREATE TABLE job(id)")
    assert wait_until(list_checkpoints)
    future = start_call(commit_until, replica, stop_event := threading.Event())
    time.sleep(2)
    previous, deadline = list_checkpoints(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        if has_restarts:
            cluster.restart_machines(1)
        time.sleep(max(0, min(RESTART_INTERVAL_S, deadline - time.monotonic())))
    checkpoint_count = len(list_checkpoints() - previous)
    stop_event.set()
    commit_count, error = future.result()
    assert not error, error
    return checkpoint_count, commit_count


futures = {
    "control: no restart": start_call(observe_checkpoints, False),
    "node 1 restarts": start_call(observe_checkpoints, True),
}
for name, future in futures.items():
    (checkpoint_count, commit_count), _ = future.result(timeout=110)
    check_result(name, checkpoint_count, f"{checkpoint_count} checkpoints, {commit_count} commits")
exit_with_status()
