"""Input: replicas are deleted online, offline, with queued writes, beside a copy, and with a kill at each
system call that changes the directory.
Expected: the leases and files are gone. A queued write is dropped only on request. After a kill, the
replica is whole or empty.
"""

import itertools
import shutil
import subprocess

from support import (
    EXECUTABLE,
    Cluster,
    capture_error,
    check_result,
    exit_with_status,
    get_json,
    run_lazypage,
)

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE note(body TEXT)")


def count_leases():
    return len(get_json("lease", "list", volume)["leases"])


def open_replica(queued_count=0):
    directory = cluster.create_path()
    replica = cluster.client.open_replica(volume, directory)
    replica.execute("INSERT INTO note VALUES ('committed')")
    replica.sync()
    for _ in range(queued_count):
        replica.queue_script("INSERT INTO note VALUES ('queued')")
    return replica, directory


replica, directory = open_replica()
subscription = replica.subscribe()
check_result("control: the replica has a lease", count_leases() > 0, count_leases())
replica.delete()
check_result(
    "no lease and no directory remain",
    count_leases() == 0 and not directory.exists(),
    count_leases(),
)

replica, directory = open_replica(queued_count=1)
(directory / "settings.json").write_text("{}")
_, error = capture_error(replica.delete)
check_result("a queued write prevents it", error and len(replica.list_outbox()) == 1, error)
replica.delete(discard_writes=True)
names = [path.name for path in directory.iterdir()]
check_result(
    "only the application's file remains", names == ["settings.json"] and count_leases() == 0, names
)

replica, directory = open_replica()
replica.close()
lease_count = count_leases()
shutil.copytree(directory, copy_directory := cluster.create_path())
get_json("replica", "delete", volume, "--replica", copy_directory)
check_result(
    "a copy leaves the leases of its original", count_leases() == lease_count, count_leases()
)
get_json("replica", "delete", volume, "--replica", directory, "--offline")
check_result(
    "offline, the leases stay",
    count_leases() == lease_count and not directory.exists(),
    count_leases(),
)

result = run_lazypage("replica", "delete", volume, "--replica", directory)
check_result("a directory without a replica is refused", result.returncode == 1, result.stderr)

queued_counts = set()
for call_number in itertools.count(1):
    replica, directory = open_replica(queued_count=2)
    replica.close()
    command = [
        "strace",
        "-fo/dev/null",
        f"-einject=unlink,unlinkat:signal=KILL:when={call_number}",
        EXECUTABLE,
    ]
    flags = ["--replica", directory, "--discard-writes", "--offline"]
    if (
        subprocess.run(
            [*command, "replica", "delete", volume, *flags], capture_output=True
        ).returncode
        == 0
    ):
        break
    replica, error = capture_error(cluster.client.open_replica, volume, directory)
    queued_counts.add(str(error) if error else len(replica.list_outbox()))
check_result(
    f"after each of {call_number - 1} kills, the outbox is empty",
    queued_counts == {0},
    queued_counts,
)
rows = cluster.read_committed_rows(volume, "SELECT DISTINCT body FROM note")
check_result("no discarded write has committed", rows == [("committed",)], rows)
exit_with_status()
