"""Input: the nodes have no free file descriptor, and a long SQL call ends their inline workers.
A device then reads a row whose pages it lacks.
Expected: the read returns its row, since a node needs no SQL to serve pages.
Fault: it fails with "cannot start a SQL worker". InlineRunner::run_script in
node/src/sandbox/inline.rs reports the failed start as a fault, which fails the whole request.
"""

import resource

from support import (
    Cluster,
    build_visits,
    check_result,
    describe_exit,
    exit_with_status,
    read_process_tree,
    wait_until,
)

LONG_SQL = """SELECT instr(printf('%.*c', 300000, 'a'), printf('%.*cb', 150000, 'a')), note
    FROM visit WHERE id = 1"""
QUERY = "SELECT owner FROM visit WHERE id = 1500"
cluster = Cluster("--nodes", 1, "--shards", 1)
volume = cluster.create_volume(build_visits(2000))
[node_pid] = cluster.get_node_pids().values()
cluster.open_resident_replica(volume)
wait_until(lambda: len(read_process_tree(node_pid)) > 1, timeout=3)
limits = resource.prlimit(node_pid, resource.RLIMIT_NOFILE)


def check_read(name: str) -> None:
    result = cluster.run_sql(volume, cluster.create_path(), QUERY, "--timeout=8s")
    check_result(name, result.returncode == 0, describe_exit(result))


resource.prlimit(node_pid, resource.RLIMIT_NOFILE, (3, limits[1]))
check_read("control: before the long call")
for _ in range(len(read_process_tree(node_pid))):
    cluster.run_sql(volume, cluster.create_path(), LONG_SQL, "--timeout=2s")
check_read("after the long call")
resource.prlimit(node_pid, resource.RLIMIT_NOFILE, limits)
check_read("control: with free descriptors")
exit_with_status()
