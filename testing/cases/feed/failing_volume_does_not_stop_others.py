"""Input: a consumer has unread commits of a volume that cannot be read. In one scenario they have expired.
In the others, object storage lacks the volume's layers, or answers 503 for them. Another volume of the
shard gets commits, of which one is too large for a batch.
Expected (FD6, FD7): the consumer gets those commits, and an error that names the first volume (after
503, only once the storage timeout ends, which this case does not wait for). Once object storage works again, it gets that volume's commits too.
0.4.0: every read fails, so no volume is delivered.
"""

import datetime
import json
import os
import shutil
import time
from functools import partial

from support import capture_error, check_result, exit_with_status, run_lazypage, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock

INSERT_SQL = "INSERT INTO job VALUES (1)"

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster('retention = "0s"', s3_mock)
client = cluster.create_client(timeout=3)
setup_client = cluster.create_client()
os.environ["LAZYPAGE_CONFIG"] = str(cluster.client_path)


def create_volume(volume: str) -> None:
    setup_client.create_volume(volume)
    setup_client.execute_remote(volume, "CREATE TABLE job(id)")


def has_all_commits(volume: str) -> bool:
    commits, _ = capture_error(setup_client.open_consumer("erp").read_commits)
    return [it.lsn for it in commits or [] if it.volume == volume and it.is_complete] == [1, 2]


def check_other_volume(name: str, failing_volume: str, error_kind: str | None) -> None:
    create_volume(volume := f"beside-{failing_volume}")
    consumer, lsns, errors = client.open_consumer("erp"), [], []

    def consume_batch() -> None:
        commits, error = capture_error(consumer.read_commits)
        errors.extend([error] if error else [])
        lsns.extend(commit.lsn for commit in commits or [] if commit.volume == volume)
        consumer.acknowledge_commits(commits or [])

    for sql in (INSERT_SQL, INSERT_SQL, "INSERT INTO job VALUES (zeroblob(2000000))"):
        setup_client.execute_remote(volume, sql)
        consume_batch()
    wait_until(lambda: (len(lsns) >= 4 and (errors or not error_kind)) or consume_batch())
    is_named = all(f'"{failing_volume}"' in str(error) for error in errors)
    is_reported = is_named and (not error_kind or {error.kind for error in errors} == {error_kind})
    check_result(name, lsns == [1, 2, 3, 4] and is_reported, f"LSNs {lsns}, {errors[:1]}")

    lsn = setup_client.execute_remote(volume, INSERT_SQL).lsn
    if error_kind:
        result = run_lazypage("feed", "consume", "erp", "--", "cat")
        lsns = [json.loads(line)["lsn"] for line in result.stdout.splitlines()]
        is_correct = lsns == [lsn] and result.returncode and failing_volume in result.stderr
        check_result(f"{name}, the command", is_correct, f"LSNs {lsns}, {result.stderr}")


create_volume("expired")
setup_client.create_consumer("erp", retention=datetime.timedelta(0))
setup_client.execute_remote("expired", INSERT_SQL)
assert wait_until(lambda: capture_error(client.open_consumer("erp").read_commits)[1])
setup_client.create_consumer("erp", retention=datetime.timedelta(hours=1))
check_other_volume("expired commits", "expired", "SnapshotExpired")

for volume, status, error_kind in ("missing", 404, "Corrupt"), ("unavailable", 503, None):
    setup_client.delete_consumer("erp")
    setup_client.create_consumer("erp")
    create_volume(volume)
    setup_client.execute_remote(volume, INSERT_SQL)
    cluster.get_json("gc", volume)
    time.sleep(1)  # The followers apply the flush.
    cluster.stop_machines(*cluster.machine_ids)
    for path in cluster.directory.glob("data/node*/cache"):
        shutil.rmtree(path)
    paths = {key for key in s3_mock.objects if "layers/" in key}
    s3_mock.inject_fault = lambda handler, status=status, paths=paths: (
        handler.command == "GET" and any(path in handler.path for path in paths) and status
    )
    cluster.start_machines(*cluster.machine_ids)
    assert cluster.wait_until_ready()
    check_other_volume(f"status {status}", volume, error_kind)
    s3_mock.inject_fault = lambda handler: None
    check_result(f"after status {status}", wait_until(partial(has_all_commits, volume), 60), volume)
exit_with_status()
