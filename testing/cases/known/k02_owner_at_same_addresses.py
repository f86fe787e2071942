"""K2, the part that has no fix (journal/bug-k2-takeover-during-outage.md). Requires cc.
Input: a running cluster gets 503 from object storage. A second cluster is on another network, where
the first one's addresses refuse connections. It runs `cluster rebuild` without --force. The first
cluster then gets a write.
Expected: (O15, B1) the rebuild fails, or the write is not acknowledged.
Fault: the first cluster cannot be told from a stopped one, and acknowledges a write that is lost.
"""

import os

from support import capture_error, check_result, compile_library, exit_with_status
from support_known import NODE_IDS, ServeCluster, start_s3_endpoint

PARTITION_SOURCE = """
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
    int port = ntohs(address.__sockaddr_in__->sin_port);
    if (IS_BLOCKED) return errno = ECONNREFUSED, -1;
    return syscall(SYS_connect, descriptor, address.__sockaddr__, length);
}"""

for name, is_partitioned in (("control: a reachable owner", False), ("another network", True)):
    owner_endpoint = start_s3_endpoint()
    owner = ServeCluster(owner_endpoint).bootstrap_with_jobs()
    owner.run_client("gc", "jobs")
    replica = owner.open_replica()
    replica.query("SELECT * FROM job")
    successor = ServeCluster(start_s3_endpoint(owner_endpoint))
    condition = " || ".join(f"port == {owner.get_port(node_id) + 1}" for node_id in NODE_IDS)
    source = PARTITION_SOURCE.replace("IS_BLOCKED", condition if is_partitioned else "0")
    os.environ["LD_PRELOAD"] = compile_library(source)
    successor.start_nodes(flags=["--bootstrap"])
    del os.environ["LD_PRELOAD"]
    successor.wait_until_ready()
    owner_endpoint.request_hook = lambda method, path: 503
    is_rebuilt = successor.run_client("cluster", "rebuild", timeout=30).returncode == 0
    _, error = capture_error(replica.execute, "INSERT INTO job VALUES ('second', 0)")
    check_result(name, not is_rebuilt or error is not None, f"{is_rebuilt=}, {error=}")
    owner.kill_nodes()
    successor.kill_nodes()
exit_with_status()
