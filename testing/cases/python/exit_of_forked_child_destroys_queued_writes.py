"""Input: an application with an open replica forks a child, which makes no lazypage call and ends with
`sys.exit(0)`. Before the child ends, the parent pins a query, or queues three offline writes. In the
second variant its last call before the fork was an acknowledged `script` write on a slow link.
The parent closes the replica, and it is opened again.
Expected (P7.1, P7.2, L2): the pinned query is readable offline, and the queued writes commit. The limit
of C22 forbids only the use of a replica in the child. The control child ends with `os._exit(0)`.
bb9feb3: the child's destructors write to the parent's files. The page index is destroyed (`NotResident`),
and the file `outbox` is truncated to 0 bytes: all three writes are `Corrupt`, and their SQL is lost.
"""

import subprocess
import sys

from support import Cluster, Relay, build_visits, capture_error, check_result, exit_with_status

APPLICATION = """
import os, signal, sys, time
import lazypage

config_path, volume, directory, variant, exit_function = sys.argv[1:]
replica = lazypage.Client(config_path).open_replica(volume, directory)
replica.pin_query("today", "SELECT * FROM visit WHERE id <= 100")
replica.sync()
replica.query("SELECT * FROM visit WHERE id = 500")
if variant == "outbox":
    sql = "UPDATE visit SET note = hex(randomblob(200)) WHERE id <= 100 AND length(?) > 0"
    replica.execute(sql, ("x" * 3000,), mode="script")
    time.sleep(3)  # The pages that follow the acknowledgement arrive.
read_descriptor, write_descriptor = os.pipe()
if (child_pid := os.fork()) == 0:
    signal.alarm(30)
    os.read(read_descriptor, 1)
    sys.exit(0) if exit_function == "sys.exit" else os._exit(0)
if variant == "outbox":
    replica.set_offline(True)
    for visit_id in (1, 2, 3):
        replica.execute("UPDATE visit SET counter = 1, note = ? WHERE id = ?", ("y" * 3000, visit_id))
else:
    replica.pin_query("tomorrow", "SELECT * FROM visit WHERE owner = 50")
    replica.sync()
    replica.query("SELECT * FROM visit WHERE id = 900")
os.write(write_descriptor, b"x")
os.waitpid(child_pid, 0)
replica.close()
"""

cluster = Cluster()
relay = Relay(cluster)
relay.one_way_delay, relay.bytes_per_second = 0.01, 125_000
config_path = relay.write_config()


def run_application(variant, exit_function):
    """Runs APPLICATION on a new volume. Returns the volume and the reopened replica."""
    volume, directory = cluster.create_volume(build_visits(1000)), cluster.create_path()
    arguments = [config_path, volume, directory, variant, exit_function]
    subprocess.run([sys.executable, "-c", APPLICATION, *arguments], check=True, timeout=50)
    return volume, cluster.client.open_replica(volume, directory)


for prefix, exit_function in (("control: ", "os._exit"), ("", "sys.exit")):
    volume, replica = run_application("outbox", exit_function)
    errors = [str(write.error) for write in replica.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT sum(counter) FROM visit")
    check_result(
        f"{prefix}queued writes after the child's {exit_function}",
        rows == [(3,)],
        f"{rows} {errors}",
    )

    volume, replica = run_application("pin", exit_function)
    replica.set_offline(True)
    result, error = capture_error(replica.query, "SELECT * FROM visit WHERE owner = 50")
    actual = f"{replica.get_status().resident_page_count} resident pages, {error!r}"
    check_result(f"{prefix}pinned query after the child's {exit_function}", not error, actual)
exit_with_status()
