"""The scenario of K304: a large script and small commits during a storage outage."""

import threading
import time

import lazypage
from support import S3Handler, capture_error, check_result, start_call
from support.consensus import ServeCluster


def check_commits_beside_large_script(only_puts_fail: bool) -> None:
    outage = threading.Event()
    build_reply = S3Handler.build_reply
    S3Handler.build_reply = lambda handler, body: (
        (503, b"<Error><Code>SlowDown</Code></Error>", {})
        if outage.is_set() and (not only_puts_fail or handler.command == "PUT")
        else build_reply(handler, body)
    )
    cluster = ServeCluster(shard_count=1)
    cluster.bootstrap_machines()
    small_volume, large_volume = cluster.create_volumes(2)

    def open_replica(volume: str, device: str) -> lazypage.Replica:
        flags = ("--volume", volume, "--access", "submit", "--device", device)
        token = cluster.get_json("token", "create", *flags)["token"]
        replica = lazypage.Client(cluster.client_path, token=token).open_replica(
            volume, cluster.create_path()
        )
        replica.sync_and_query("SELECT * FROM job")
        return replica

    def sync_until_committed(replica: lazypage.Replica) -> None:
        while error := capture_error(replica.sync)[1]:
            print(f"device_a at {time.monotonic() - start_time:.0f} s: {error!r}"[:200])
            time.sleep(1)

    def list_commit_results(
        replica: lazypage.Replica, count: int
    ) -> list[tuple[float, str | None]]:
        results = []
        for _ in range(count):
            call_time = time.monotonic()
            _, error = capture_error(
                replica.execute, "INSERT INTO job VALUES ('note')", mode="script"
            )
            results.append((round(time.monotonic() - call_time, 2), error and type(error).__name__))
            time.sleep(2)
        return results

    writers = {volume: open_replica(volume, "device_b") for volume in (small_volume, large_volume)}
    senders = {volume: open_replica(volume, "device_a") for volume in writers}
    outage.set()
    start_time = time.monotonic()
    for volume, byte_count in ((small_volume, 1_000_000), (large_volume, 6_000_000)):
        senders[volume].queue_script(
            f"INSERT INTO job VALUES (randomblob({byte_count}))", mode="script"
        )
        start_call(sync_until_committed, senders[volume])
    time.sleep(2)
    calls = {volume: start_call(list_commit_results, writers[volume], 4) for volume in writers}
    results = {volume: call.result()[0] for volume, call in calls.items()}
    print("control:", results[small_volume])
    assert all(duration < 5 and not error for duration, error in results[small_volume])
    check_result(
        "small commits continue beside a large script",
        all(duration < 10 and not error for duration, error in results[large_volume]),
        results[large_volume],
    )
