"""Input: three nodes use three stores on other machines. The stores cannot reach each other, but the
nodes reach all of them. The operator replaces the stores' disks one at a time, and waits for
`/health/ready` of all six servers before the next, as docs/operating/operations.md says.
Expected: an empty store that has reached no other store is not ready, so the procedure stops and
the acknowledged commit is kept (B1, P1.3, S11).
270b0c88: each store is ready after `dead_timeout` without any object, and all objects are lost.
"""

import contextlib
import shutil
import socket
import threading

from support import check_result, exit_with_status, get_json, reserve_ports, wait_until
from support.deployment import Deployment, url_opener

NODE_IDS, STORE_IDS = (1, 2, 3), (4, 5, 6)
STORE_PEER_PORT_OFFSET, STORE_METRICS_PORT_OFFSET = 3, 4
TUNING = '[store_tuning]\ndead_timeout = "3s"'  # The default is 45 s.
READY_TIMEOUT_SECONDS = 20


class StoreLinks:
    """Forwards the connections between stores until `is_partitioned` is set."""

    def __init__(self):
        self.is_partitioned = False

    def start_forwarding(self, port, target_port):
        listener = socket.create_server(("127.0.0.1", port))
        arguments = (listener, target_port)
        threading.Thread(target=self.accept_connections, args=arguments, daemon=True).start()

    def accept_connections(self, listener, target_port):
        while True:
            source = listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                source.close()
                continue
            for sockets in ((source, target), (target, source)):
                threading.Thread(target=self.copy_stream, args=sockets, daemon=True).start()

    def copy_stream(self, source, target):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_partitioned:
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class SplitDeployment(Deployment):
    """Each machine has one role. A store's cluster file names the other stores' forwarded ports."""

    def __init__(self):
        super().__init__(machine_count=6, tables=TUNING)
        self.links = StoreLinks()
        self.forwarded_ports = {store_id: reserve_ports() for store_id in STORE_IDS}
        for store_id, port in self.forwarded_ports.items():
            target_port = self.base_ports[store_id] + STORE_PEER_PORT_OFFSET
            self.links.start_forwarding(port + STORE_PEER_PORT_OFFSET, target_port)

    def initialize_cluster(self):
        if len(self.base_ports) == len(NODE_IDS + STORE_IDS):
            super().initialize_cluster()

    def write_cluster_file(self, base_ports=None):
        machines = ", ".join(
            f'{{ id = {machine_id}, host = "127.0.0.1", base_port = {port}, '
            f'roles = ["{"node" if machine_id in NODE_IDS else "store"}"] }}'
            for machine_id, port in (base_ports or self.base_ports).items()
        )
        self.cluster_path.write_text(f"shard_count = 1\nmachines = [{machines}]\n{self.tables}\n")

    def start_machine(self, machine_id, *flags):
        base_ports = self.base_ports
        if machine_id in STORE_IDS:
            base_ports = base_ports | self.forwarded_ports | {machine_id: base_ports[machine_id]}
            flags = ()
        self.cluster_path = self.directory / f"cluster{machine_id}.toml"
        self.write_cluster_file(base_ports)
        super().start_machine(machine_id, *flags)

    def is_store_ready(self, store_id):
        port = self.base_ports[store_id] + STORE_METRICS_PORT_OFFSET
        try:
            url_opener.open(f"http://127.0.0.1:{port}/health/ready", timeout=2).close()
        except OSError:
            return False
        return True

    def wait_until_ready(self, timeout=READY_TIMEOUT_SECONDS):
        def is_ready():
            return all([*map(self.is_store_ready, STORE_IDS), *map(self.is_node_ready, NODE_IDS)])

        return wait_until(is_ready, timeout)


def run_scenario(name, is_partitioned):
    deployment = SplitDeployment()
    assert deployment.start_machines("--bootstrap")
    get_json("volume", "create", "jobs")
    assert deployment.run_sql("jobs", "CREATE TABLE job AS SELECT 'first' AS name") == []
    get_json("gc", "jobs")  # Stores a checkpoint, which truncates the log.
    deployment.links.is_partitioned = is_partitioned
    ready_count = 0
    for store_id in STORE_IDS:
        deployment.stop_machines(store_id)
        shutil.rmtree(deployment.directory / "data" / f"store{store_id}")
        deployment.start_machine(store_id)
        if not deployment.wait_until_ready():
            break
        ready_count += 1
    deployment.links.is_partitioned = False
    deployment.stop_machines()
    deployment.start_machines(timeout=READY_TIMEOUT_SECONDS)
    rows = deployment.run_sql("jobs", "SELECT name FROM job", "--timeout=10s")
    is_correct = rows == [["first"]] and (is_partitioned or ready_count == len(STORE_IDS))
    check_result(name, is_correct, f"{ready_count} replaced stores were ready; {rows}")
    deployment.kill_machines()


run_scenario("control: the stores reach each other", is_partitioned=False)
run_scenario("the stores are partitioned", is_partitioned=True)
exit_with_status()
