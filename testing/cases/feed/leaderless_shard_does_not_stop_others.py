"""Input: five machines have ten shards. Two are killed, so that some shards have no majority. Volumes of the
other shards get commits.
Expected (FD6): a consumer reads and acknowledges those commits. It never says that it has caught up, and
reports `Unavailable`. After the restart it gets the remaining commits, each once.
0.4.0: every read and every acknowledgement fails until all shards have a leader.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import lazypage
from support import capture_error, check_result, exit_with_status, wait_until
from support.deployment import Deployment

INSERT_SQL = "INSERT INTO job VALUES (1)"

cluster = Deployment(machine_count=5, shard_count=10)
assert cluster.start_machines("--bootstrap")
client = lazypage.Client()
volumes = [f"volume{index}" for index in range(40)]
for volume in volumes:
    client.create_volume(volume)
    client.execute_remote(volume, "CREATE TABLE job(id)")
client.create_consumer("erp")
expected = {(volume, client.execute_remote(volume, INSERT_SQL).lsn) for volume in volumes}
cluster.kill_machines(4, 5)

probe_client = lazypage.Client(timeout=10)
with ThreadPoolExecutor(len(volumes)) as executor:
    results = executor.map(
        lambda it: capture_error(probe_client.query_remote, it, "SELECT 1"), volumes
    )
    available = [volume for volume, (_, error) in zip(volumes, results, strict=True) if not error]
assert 0 < len(available) < len(volumes), f"{len(available)} volumes are available"
expected |= {(volume, client.execute_remote(volume, INSERT_SQL).lsn) for volume in available}

consumer, delivered, error_kinds = lazypage.Client(timeout=5).open_consumer("erp"), [], set()


def consume_batch() -> bool:
    """Returns whether the consumer has caught up."""
    commits, error = capture_error(consumer.read_commits)
    error_kinds.update([error.kind] if error else [])
    delivered.extend((commit.volume, commit.lsn) for commit in commits or [])
    consumer.acknowledge_commits(commits or [])
    return commits == []


start_time, has_caught_up = time.monotonic(), False
while not error_kinds and time.monotonic() - start_time < 30:
    has_caught_up |= consume_batch()
expected.add((available[0], client.execute_remote(available[0], INSERT_SQL).lsn))
has_caught_up |= consume_batch() or consume_batch()
is_correct = sorted(delivered) == sorted(commit for commit in expected if commit[0] in available)
check_result(
    "the other shards", is_correct, f"{len(delivered)} commits of {len(available)} volumes"
)
is_reported = error_kinds == {"Unavailable"} and not has_caught_up
check_result("the outage is reported", is_reported, f"{error_kinds}, {has_caught_up=}")

cluster.start_machine(4)
cluster.start_machine(5)
assert cluster.wait_until_ready()
has_caught_up = wait_until(consume_batch)
is_correct = has_caught_up and sorted(delivered) == sorted(expected)
check_result("after the restart", is_correct, f"{len(delivered)} of {len(expected)} commits")
exit_with_status()
