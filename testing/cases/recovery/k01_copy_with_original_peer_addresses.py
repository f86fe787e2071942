"""K1, first part. Requires cc.
Input: a copy of the nodes' disks starts beside the running original, with the same cluster file. It
listens on 127.0.0.2, and a proxy stands for its route to the peer addresses. That route leads to the
original for 8 s, and then to the copy's own nodes, as when a drill's network is isolated late. A row
is written and `gc` runs on the copy, which is then stopped. The original restarts.
Expected: (S4, P1.2) the copy is fenced and deletes no object, so the original returns its row.
bb9feb3: the original approves the copy's start. The copy sweeps its objects, and it never serves again.
"""

import contextlib
import os
import socket
import threading
import time

from support import check_result, compile_library, exit_with_status, start_s3_mock
from support.manual_cluster import NODE_IDS, ServeCluster

ROUTE_SOURCE = """
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
int connect(int descriptor, __CONST_SOCKADDR_ARG argument, socklen_t length) {
    int (*next)(int, const void *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    struct sockaddr_in address = *argument.__sockaddr_in__;
    if (address.sin_family != AF_INET || ntohs(address.sin_port) == S3_PORT)
        return next(descriptor, argument.__sockaddr__, length);
    address.sin_addr.s_addr = inet_addr("127.0.0.3");
    return next(descriptor, &address, length);
}"""


class Route:
    """Forwards `ports` from 127.0.0.3 to `host`."""

    def __init__(self, ports, host):
        self.host, self.connections = host, []
        for port in ports:
            threading.Thread(target=self.accept_connections, args=(port,), daemon=True).start()

    def accept_connections(self, port):
        listener = socket.create_server(("127.0.0.3", port))
        while True:
            with contextlib.suppress(OSError):
                pair = [listener.accept()[0], socket.create_connection((self.host, port))]
                self.connections += pair
                for arguments in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_stream, args=arguments, daemon=True).start()

    def copy_stream(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)

    def change_host(self, host):
        self.host = host
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def run_scenario(name, first_host):
    s3_mock = start_s3_mock()
    original = ServeCluster(s3_mock).bootstrap_with_jobs()
    copy = ServeCluster(s3_mock, key_source=original.directory)
    text = original.cluster_path.read_text()
    copy.cluster_path.write_text(text.replace("host =", 'listen = "127.0.0.2", host ='))
    text = (original.directory / "client.toml").read_text()
    (copy.directory / "client.toml").write_text(text.replace("127.0.0.1", "127.0.0.2"))
    time.sleep(9)  # The shard is idle after its checkpoint.
    for node_id in NODE_IDS:
        original.copy_disk(node_id, copy.get_disk(node_id))
    route = Route([original.get_port(node_id) + 1 for node_id in NODE_IDS], first_host)
    source = ROUTE_SOURCE.replace("S3_PORT", str(s3_mock.server_port))
    os.environ["LD_PRELOAD"] = compile_library(source)
    copy.start_nodes()
    del os.environ["LD_PRELOAD"]
    time.sleep(8)
    route.change_host("127.0.0.2")
    is_acknowledged = copy.insert_job("drill", timeout=6)
    gc_status = copy.run_client("gc", "jobs", timeout=4).returncode
    copy.kill_nodes()
    original.kill_nodes()
    original.start_nodes()
    names = original.read_job_names(timeout=15)
    check_result(
        name, names[0] == "first", f"{names}; on the copy: {is_acknowledged=}, {gc_status=}"
    )
    original.kill_nodes()


run_scenario("control: the copy never reaches the original", "127.0.0.2")
run_scenario("the copy first reaches the original", "127.0.0.1")
exit_with_status()
