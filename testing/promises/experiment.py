"""Runs the devices, the faults and the operator's commands."""

import argparse
import contextlib
import functools
import itertools
import json
import random
import re
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
import uuid
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any

from binding_device import BindingDevice
from cluster import Cluster
from common import (
    NODES,
    RECOVERY_TIMEOUT_SECONDS,
    RELAY_HOST,
    REVOCATION_DELAY_SECONDS,
    SHARD_COUNT,
    STORES,
    TRANSIENT_ERRORS,
    WRONG_PARENT_QUERY,
    Event,
    create_database,
    get_zone,
    inspect_export,
    wait_until,
)
from device_process import copy_directory_atomically, pause_process
from feed_device import CONSUMER_NAME, FeedDevice
from history_operator import HistoryOperator
from nodejs_replica import assemble_package
from simulator import Simulator
from workload import DeviceConfig, Recorder

import lazypage

# Fault injection

SINGLE_FAULTS = [
    "node_kill",
    "node_terminate",
    "node_pause",
    "node_wipe",
    "node_rollback",
    "node_partition",
    "node_partition_one_way",
    "link_partition",
    "store_link_partition",
    "store_kill",
    "store_pause",
    "store_wipe",
    "store_rollback",
    "node_corrupt",
    "store_corrupt",
]
COMBINED_FAULTS = [
    "all_kill",
    "two_nodes_kill",
    "machine_wipe",
    "machine_rollback",
    "zone_kill",
    "zone_pause",
    "zone_wipe",
    "recover_without_zone",
    "all_stores_pause",
    "all_stores_kill",
    "kill_during_recovery",
    "wipe_during_partition",
    "rollback_during_pause",
    "leader_churn",
    "kill_during_storage_outage",
    "store_wipe_during_store_outage",
    "restart_during_demotion",
    "crash_after_death",
    "recover_without_node",
    "rolling_restart",
    "rolling_disk_replacement",
    "isolated_store_replacement",
    "overlapping_outages",
    "node_drain",
    "kill_during_drain",
    "wipe_during_drain",
]
STORE_DISK_FAULT_PATTERN = re.compile("(store|machine|zone)_(wipe|rollback|corrupt)|.*_replacement")
# The documentation permits a halt after the first three, and lost commits after the last.
OPTIONAL_FAULTS = [
    "all_kill_one_wipe",
    "all_kill_one_rollback",
    "wipe_after_restart",
    "all_rollback",
]
# By the suffix of a fault's name, the probabilities that a node which it stops is rebooted.
REBOOT_PROBABILITIES = {"": [0.0, 0.5, 1.0], "reboot": [1.0], "restart": [0.0]}


class Experiment:
    """Runs the cluster, the devices and the faults, and records the history."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.output_directory
        for name in ("history", "replicas", "backups"):
            (self.directory / name).mkdir(parents=True)
        self.recorder = Recorder(self.directory / "history" / "experiment.jsonl")
        self.random = random.Random(options.seed)
        self.cluster = Cluster(options)
        self.stop_event = threading.Event()
        self.serial_numbers = itertools.count()
        self.volumes: list[str] = []
        self.devices: dict[str, tuple[DeviceConfig, subprocess.Popen[bytes]]] = {}
        self.inactive_replicas: list[DeviceConfig] = []
        self.revocable_devices: list[tuple[str, str]] = []
        self.relay: subprocess.Popen[bytes] | None = None
        self.simulator: Simulator | None = None
        self.server_backups: dict[str, list[Path]] = defaultdict(list)

    def record_failure(self, kind: str, message: str) -> None:
        print(f"{kind}: {message}", flush=True)
        self.recorder.record_event("failure", kind=kind, message=message)

    def create_volumes(self, prefix: str, page_sizes: Sequence[int]) -> list[str]:
        """Creates one volume on each shard, identified by the shard's preferred leader."""
        client = lazypage.Client(self.cluster.directory / "client.toml")
        volumes: dict[str, str] = {}
        for index in itertools.count():
            volume, path = f"{prefix}{index}", self.directory / f"{prefix}{index}.db"
            create_database(path, page_sizes[len(volumes)]).close()
            client.import_file(path, volume)
            path.unlink()
            volumes.setdefault(self.cluster.run_command("volume", "info", volume)["leader"], volume)
            if len(volumes) == SHARD_COUNT:
                break
        self.volumes += volumes.values()
        return list(volumes.values())

    def allocate_replica(self, config: DeviceConfig) -> DeviceConfig:
        replica_id = f"r{next(self.serial_numbers)}"
        directory = str(self.directory / "replicas" / replica_id)
        return replace(config, replica_id=replica_id, replica_directory=directory)

    def start_device(self, config: DeviceConfig) -> None:
        config = replace(config, process_id=f"p{next(self.serial_numbers)}")
        with (self.directory / "devices.log").open("ab") as log_file:
            command = [sys.executable, sys.argv[0], "--device", json.dumps(asdict(config))]
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.devices[config.replica_id] = (config, process)

    def kill_device(self, replica_id: str) -> DeviceConfig:
        config, process = self.devices.pop(replica_id)
        process.kill()
        if process.wait() != -signal.SIGKILL:
            message = f"{config.process_id} exited with {process.returncode}; see devices.log"
            self.record_failure("DeviceExit", message)
        return config

    def start_devices(self) -> None:
        probes = self.create_volumes("probe", [4096] * 3)
        contended, shared, quiet = self.create_volumes("data", [4096, 1024, 4096])
        managed = self.create_volumes("managed", [4096] * 3)[self.options.seed % SHARD_COUNT]
        self.volumes = [*probes, contended, shared, quiet, managed]
        self.start_consumer()
        ports = [self.cluster.get_port(name) for name in NODES]
        self.relay = subprocess.Popen([sys.executable, sys.argv[0], "--relay", json.dumps(ports)])
        assemble_package(self.options.binary_directory, self.directory / "package")
        # The role, volume, mean delay, access level, and the protocol of a slow link.
        roles = [("probe", volume, 0.1, "write", "") for volume in probes]
        roles += [
            ("writer", contended, 0.03, "write", ""),
            ("writer", contended, 0.02, "write", "quic"),
            ("writer", contended, 0.02, "submit", "https"),
            ("writer", shared, 0.05, "write", ""),
            ("writer", shared, 0.02, "write", "auto"),
            ("writer", quiet, 0.02, "write", ["", "quic"][self.options.seed % 2]),
            ("writer", managed, 0.06, "write", ""),
            ("writer", managed, 0.03, "submit", "quic"),
            ("extension", shared, 0.1, "write", ""),
            ("extension", quiet, 0.4, "write", ""),
            ("nodejs", contended, 0.1, "write", ""),
            ("nodejs", shared, 0.1, "submit", "quic"),
            ("lease_reader", contended, 0, "read", "quic"),
            ("lease_reader", shared, 0, "read", ""),
            ("lease_reader", managed, 0, "read", ""),
            ("subscriber", shared, 0, "read", "auto"),
            ("subscriber", managed, 0, "read", ""),
            ("waker", contended, 0.1, "write", "quic"),
            ("exporter", contended, 0, "write", ""),
            ("watcher", probes[0], 0.2, "submit", ""),
            ("watcher", probes[1], 0.2, "submit", "quic"),
            ("watcher", probes[2], 0.2, "submit", "https"),
            ("server", probes[0], 0.1, "submit", ""),
            ("http", shared, 0.1, "submit", ""),
        ]
        for index, (role, volume, delay_seconds, access, protocol) in enumerate(roles):
            directories = (str(self.directory), str(self.options.binary_directory))
            config = DeviceConfig(
                role, volume, "", "", *directories, self.options.seed, delay_seconds
            )
            config = replace(config, device_name=f"{role}{index}", access=access)
            path = config.get_client_config()
            flags = ["--volume", volume, "--access", access, "--device", config.device_name]
            self.cluster.run_command("token", "create", *flags, "--write-config", str(path))
            if protocol:
                config = replace(config, has_slow_link=True)
                relay_text = path.read_text().replace('"127.0.0.1:', f'"{RELAY_HOST}:')
                config.get_client_config().write_text(relay_text.replace('"auto"', f'"{protocol}"'))
            if role == "writer" and volume in (shared, managed):
                self.revocable_devices.append((config.device_name, volume))
            self.start_device(self.allocate_replica(config))

    def start_consumer(self) -> None:
        lazypage.Client(self.cluster.directory / "client.toml").create_consumer(CONSUMER_NAME)
        directories = (str(self.directory), str(self.options.binary_directory))
        volumes = " ".join(self.volumes)
        config = DeviceConfig("consumer", volumes, "", "", *directories, self.options.seed, 0.1)
        # This device name selects client.toml, whose token covers all volumes.
        self.start_device(self.allocate_replica(replace(config, device_name="client")))

    def record_command(self, event_type: str, volume: str, *arguments: Any, **fields: Any) -> Event:
        """Runs a management command, and records its result under `output`."""
        start_time = time.monotonic()
        output = self.cluster.run_command(*map(str, arguments))
        fields |= {key: output[key] for key in ("error", "message", "lsn") if key in output}
        self.recorder.record_event(
            event_type, volume=volume, start=start_time, output=output, **fields
        )
        return output

    def repeat_command(self, event_type: str, volume: str, *arguments: Any, **fields: Any) -> Event:
        """Like `record_command`, repeated while the error is transient."""
        deadline = time.monotonic() + 2 * RECOVERY_TIMEOUT_SECONDS
        while True:
            output = self.record_command(event_type, volume, *arguments, **fields)
            if output.get("error") not in TRANSIENT_ERRORS:
                return output
            if time.monotonic() > deadline:
                raise RuntimeError(f"command {arguments} keeps failing: {output}")
            time.sleep(0.1)

    def record_export(self, volume: str, lsn: int, path: Path, **fields: Any) -> Event:
        client = lazypage.Client(self.cluster.directory / "client.toml", timeout=60)
        with self.recorder.record_call("export", volume=volume, snapshot=lsn, **fields) as event:
            client.export_file(volume, path, snapshot=lsn)
            event.update(inspect_export(path))
            if fields.get("is_restore_base"):
                with contextlib.closing(sqlite3.connect(path)) as connection:
                    event["base_journal"] = connection.execute("SELECT * FROM journal").fetchall()
        return event

    def record_change_summary(self, volume: str, since: int, until: int) -> None:
        """Exports two named snapshots, and records their differing pages with the summary."""
        contents = []
        path = self.directory / "named.db"
        for lsn in (since, until):
            if "error" in self.record_export(volume, lsn, path, is_named=True):
                return
            contents.append(path.read_bytes())
        differing_pages = [
            offset // 4096
            for offset in range(4096, len(contents[1]), 4096)
            if contents[0][offset : offset + 4096].ljust(4096, b"\0")
            != contents[1][offset : offset + 4096]
        ]
        arguments = ("changes", volume, "--since", since, "--until", until)
        self.record_command("changes", volume, *arguments, differing_pages=differing_pages)

    def manage_volume(self) -> None:
        """Names snapshots of the last volume, restores, deletes and undeletes it."""
        generator, volume = random.Random(f"{self.options.seed}/volume"), self.volumes[-1]
        named_lsns: dict[str, int] = {}

        def create_snapshot() -> int | None:
            name = f"s{next(self.serial_numbers)}"
            output = self.record_command("snapshot", volume, "snapshot", "create", volume, name)
            return named_lsns.setdefault(name, output["lsn"]) if "lsn" in output else None

        deleted_names: list[str] = []
        while not self.stop_event.wait(generator.uniform(0.3, 1.5)):
            action = generator.choice(["restore"] * 3 + ["changes"] * 2 + ["delete", "lease"])
            self.record_command("info", volume, "volume", "info", volume)
            if (head_lsn := create_snapshot()) is None:
                continue
            older_lsn = generator.choice(list(named_lsns.values()))
            if action == "restore":
                arguments = ["volume", "restore", volume, "--to", older_lsn, "--base", head_lsn]
                arguments += ["--transaction-id", uuid.uuid4()]
                if "lsn" in self.repeat_command("restore", volume, *arguments, to_lsn=older_lsn):
                    path = self.directory / "base.db"
                    self.record_export(volume, head_lsn, path, is_named=True, is_restore_base=True)
                    self.record_command("restore", volume, *arguments, to_lsn=older_lsn)
            elif action == "changes":
                self.record_change_summary(volume, older_lsn, head_lsn)
            elif action == "delete":
                with self.recorder.record_call("deletion", volume=volume) as event:
                    self.repeat_command("delete", volume, "volume", "delete", volume)
                    event["effect_start"] = time.monotonic()
                    time.sleep(generator.uniform(0, 1))
                    event["effect_end"] = time.monotonic()
                    self.repeat_command("undelete", volume, "volume", "undelete", volume)
            elif leases := self.cluster.run_command("lease", "list", volume).get("leases"):
                lease = generator.choice(leases)
                if lease["device"].startswith("writer"):
                    arguments = ["lease", "revoke", volume, lease["lease_id"]]
                    self.repeat_command(
                        "lease_revocation", volume, *arguments, target=lease["device"]
                    )
            while len(named_lsns) > 4:
                deleted_names.append(next(iter(named_lsns)))
                del named_lsns[deleted_names[-1]]
                arguments = ["snapshot", "delete", volume, deleted_names[-1]]
                self.repeat_command("snapshot_deletion", volume, *arguments)
            fields = {"present_names": list(named_lsns), "absent_names": deleted_names[-10:]}
            self.record_command("snapshot_list", volume, "snapshot", "list", volume, **fields)

    def revoke_devices(self) -> None:
        generator = random.Random(f"{self.options.seed}/revocations")
        while not self.stop_event.wait(generator.uniform(2, 6)):
            name, volume = generator.choice(self.revocable_devices)
            with self.recorder.record_call("revocation", volume=volume, target=name) as event:
                self.repeat_command("revoke", volume, "device", "revoke", name)
                event["effect_start"] = time.monotonic() + REVOCATION_DELAY_SECONDS
                self.record_command("revoked_list", volume, "device", "list-revoked", names=[name])
                self.stop_event.wait(generator.choice([0, REVOCATION_DELAY_SECONDS + 2]))
                event["effect_end"] = time.monotonic()
                self.repeat_command("unrevoke", volume, "device", "restore", name)
            self.record_command("revoked_list", volume, "device", "list-revoked", names=[])

    def collect_garbage(self, volumes: list[str]) -> None:
        for volume in itertools.cycle(volumes):
            if self.stop_event.wait(self.options.gc_seconds):
                return
            result = self.cluster.run_command("gc", volume, timeout="1s")
            error = {key: result[key] for key in ("error", "message") if key in result}
            self.recorder.record_event("gc", volume=volume, **error)

    def copy_replica(self, config: DeviceConfig, process: subprocess.Popen[bytes]) -> DeviceConfig:
        copy = self.allocate_replica(config)
        source, target = Path(config.replica_directory), Path(copy.replica_directory)
        fields = {"volume": config.volume, "source": config.replica_id, "target": copy.replica_id}
        with self.recorder.record_call("copy", **fields):
            copy_directory_atomically(process, source, target)
        return copy

    def inject_device_faults(self) -> None:
        """Kills, clones and restores devices. Each replaced directory is drained at the end."""
        generator = random.Random(f"{self.options.seed}/devices")
        backups: dict[str, DeviceConfig] = {}
        clone_ids: list[str] = []
        consumer_id = next(id_ for id_, (it, _) in self.devices.items() if it.role == "consumer")
        while not self.stop_event.wait(generator.uniform(0.3, 1.5)):
            if generator.random() < 0.15:
                self.start_device(self.kill_device(consumer_id))
            candidates = [
                (config, process)
                for config, process in self.devices.values()
                if config.role in ("writer", "extension", "nodejs")
                and Path(config.replica_directory, "state.0").exists()
            ]
            if not candidates:
                continue
            config, process = generator.choice(candidates)
            fault = generator.choice(["kill", "kill", "kill", "clone", "restore", "restore"])
            if fault == "restore" and config.replica_id not in backups:
                backups[config.replica_id] = self.copy_replica(config, process)
                continue
            self.recorder.record_event("device_fault", fault=fault, process=config.process_id)
            if fault == "clone":
                clone = self.copy_replica(config, process)
                self.start_device(clone)
                clone_ids.append(clone.replica_id)
                if len(clone_ids) > 2:
                    self.inactive_replicas.append(self.kill_device(clone_ids.pop(0)))
                continue
            self.kill_device(config.replica_id)
            if fault == "restore":
                backup = backups.pop(config.replica_id)
                clone_ids = [
                    backup.replica_id if id_ == config.replica_id else id_ for id_ in clone_ids
                ]
                replaced = self.allocate_replica(config)
                shutil.copytree(config.replica_directory, replaced.replica_directory)
                self.inactive_replicas.append(replaced)
                if generator.random() < 0.5:
                    # Restores in place, which preserves the directory's inode.
                    shutil.copytree(
                        backup.replica_directory, config.replica_directory, dirs_exist_ok=True
                    )
                    backup = replace(backup, replica_directory=config.replica_directory)
                config = backup
            self.start_device(config)
        self.inactive_replicas += backups.values()

    def back_up_server(self, name: str) -> None:
        path = self.directory / "backups" / f"{name}-{next(self.serial_numbers)}"
        source = self.cluster.get_data_directory(name)
        copy_directory_atomically(self.cluster.processes[name], source, path)
        self.server_backups[name].append(path)
        if len(self.server_backups[name]) > 2:
            shutil.rmtree(self.server_backups[name].pop(0))

    def replace_disk(self, name: str, is_rollback: bool) -> None:
        """Empties the directory of the stopped server `name`, or restores an older copy."""
        directory = self.cluster.get_data_directory(name)
        shutil.rmtree(directory)
        if is_rollback:
            backup = self.random.choice(self.server_backups[name])
            subprocess.run(["cp", "-a", "--sparse=always", backup, directory], check=True)

    def corrupt_disk(self, name: str) -> None:
        """Overwrites 8 bytes in, or truncates, half of the files of the stopped server `name`."""
        for path in self.cluster.get_data_directory(name).rglob("*"):
            # A store refuses to start if it cannot read a file in its root, as documented.
            is_object = name in NODES or path.parent != self.cluster.get_data_directory(name)
            if is_object and path.is_file() and path.stat().st_size > 64:
                with path.open("r+b") as file:
                    file.seek(self.random.randrange(32, path.stat().st_size - 8))
                    choice = self.random.random()
                    if choice < 0.4:
                        file.write(self.random.randbytes(8))
                    elif choice < 0.5:
                        file.truncate()

    def list_drainable_nodes(self) -> list[str]:
        """Lists the nodes without which three nodes remain, or with --zones three zones."""
        get_domain = get_zone if self.options.zones else str
        return [node for node in NODES if len(set(map(get_domain, set(NODES) - {node}))) >= 3]

    def inject_overlapping_outages(self, duration_seconds: float) -> None:
        """Kills, pauses, cuts off and drains nodes without waiting for a recovery in between."""
        cluster, deadline = self.cluster, time.monotonic() + duration_seconds
        drained_node = self.random.choice(self.list_drainable_nodes()) if len(NODES) > 3 else None
        drain_thread = threading.Thread(
            target=cluster.run_command, args=("cluster", "drain", drained_node)
        )
        if drained_node and self.random.random() < 0.5:
            drain_thread.start()
        paused_nodes: set[str] = set()
        while time.monotonic() < deadline:
            absent_nodes = sorted(paused_nodes | (set(NODES) - set(cluster.processes)))
            node = self.random.choice(NODES)
            if absent_nodes and self.random.random() < 0.25 * len(absent_nodes):
                node = self.random.choice(absent_nodes)
            action = self.random.choice(["kill", "kill", "pause", "cut", "heal"])
            if node not in cluster.processes:
                cluster.start_server(node)
            elif node in paused_nodes:
                paused_nodes.remove(node)
                cluster.processes[node].send_signal(signal.SIGCONT)
            elif action == "kill":
                cluster.stop_servers([node])
            elif action == "pause":
                paused_nodes.add(node)
                pause_process(cluster.processes[node])
            else:
                links = itertools.permutations(NODES * (action == "cut"), 2)
                cluster.proxy.block_links(it for it in links if self.random.random() < 0.25)
            time.sleep(self.random.uniform(0, self.random.choice([0.3, 1.5, 4])))
        self.heal_cluster()
        if drain_thread.ident:
            drain_thread.join()
            arguments = ("cluster", "activate", str(drained_node))
            if not wait_until(lambda: "error" not in cluster.run_command(*arguments), 90):
                self.record_failure("DrainFailed", str(cluster.run_command(*arguments)))

    def replace_disks_in_turn(self, names: Sequence[str], timeout_seconds: float) -> bool:
        """Follows the documented procedure, which stops once a server does not become ready."""
        for name in names:
            self.cluster.stop_servers([name], signal.SIGTERM)
            self.replace_disk(name, is_rollback=False)
            self.cluster.start_server(name)
            if not wait_until(self.cluster.is_ready, timeout_seconds):
                return False
        return True

    def inject_server_fault(self, fault: str, node: str, other_node: str, store: str) -> None:
        """Injects `fault`, and returns once every server runs and every link is open again."""
        cluster = self.cluster
        fault, _, suffix = fault.partition(":")
        cluster.reboot_probability = cluster.random.choice(REBOOT_PROBABILITIES[suffix])
        hold_seconds = self.options.fault_seconds
        outgoing_links = {(node, peer) for peer in NODES if peer != node}
        all_links = outgoing_links | {(target, source) for source, target in outgoing_links}
        store_links = set(itertools.permutations(STORES, 2))
        scope, _, action = fault.rpartition("_")
        scopes: dict[str, Sequence[str]] = {
            "node": [node],
            "store": [store],
            "machine": [node, store],
            "zone": [name for name in NODES + STORES if get_zone(name) == get_zone(node)],
            "two_nodes": [node, other_node],
            "all_stores": cluster.stores,
            "all": NODES + cluster.stores if not self.options.weed else NODES,
        }
        if fault.endswith("_drain"):
            drain = functools.partial(cluster.run_command, "cluster", "drain", node, timeout="60s")
            thread = threading.Thread(target=drain)
            thread.start()
            if fault != "node_drain":
                time.sleep(self.random.uniform(0.1, 1.5))
                target = self.random.choice([node, other_node, other_node])
                cluster.stop_servers([target])
                if fault == "wipe_during_drain":
                    self.replace_disk(target, is_rollback=self.random.random() < 0.5)
                cluster.start_server(target)
            thread.join()
            for output in drain(), cluster.run_command("cluster", "activate", node, timeout="60s"):
                if "error" in output:
                    self.record_failure("DrainFailed", f"{fault} of {node}: {output}")
            time.sleep(self.random.uniform(0, 3))
        elif fault == "restart_during_demotion":
            cluster.stop_servers([node])
            time.sleep(self.random.uniform(4.5, 10))
            cluster.stop_servers([other_node])
            cluster.start_server(other_node)
            time.sleep(self.random.uniform(0, hold_seconds))
        elif fault == "crash_after_death":
            cluster.stop_servers([node])
            time.sleep(self.random.uniform(0, 3))
            # After a reboot, the documentation permits a halt until `node` returns.
            cluster.reboot_probability = 0
            if cluster.find_sync_record(other_node) is None:
                self.record_failure("MissingSyncRecord", f"{other_node} runs without one")
            cluster.stop_servers([other_node])
            cluster.start_server(other_node)
            has_commits = functools.partial(self.has_commits_since, time.time())
            if not wait_until(has_commits, RECOVERY_TIMEOUT_SECONDS):
                self.record_failure("StuckCluster", f"{other_node} did not rejoin without {node}")
        elif scope == "recover_without":
            cluster.reboot_probability = 1
            cluster.stop_servers({*NODES, *scopes[action]})
            for name in set(NODES) - set(scopes[action]):
                cluster.start_server(name)
            flags = [f"--lost-node={name}" for name in scopes[action] if name in NODES]
            arguments = ("cluster", "recover", *flags)
            if not wait_until(
                lambda: "error" not in cluster.run_command(*arguments, timeout="20s"), 60
            ):
                self.record_failure("RecoverFailed", str(cluster.run_command(*arguments)))
            time.sleep(hold_seconds / 2)
        elif fault == "overlapping_outages":
            self.inject_overlapping_outages(4 * hold_seconds)
        elif fault == "rolling_restart":
            for name in NODES:
                cluster.stop_servers([name], signal.SIGTERM)
                cluster.start_server(name)
                wait_until(cluster.is_ready, RECOVERY_TIMEOUT_SECONDS)
        elif fault == "rolling_disk_replacement":
            if not self.replace_disks_in_turn(STORES + NODES, RECOVERY_TIMEOUT_SECONDS):
                self.record_failure("StuckCluster", f"a server is not ready during {fault}")
        elif fault == "isolated_store_replacement":
            cluster.proxy.block_links(store_links)
            self.replace_disks_in_turn(STORES, self.options.store_dead_seconds + 2 * hold_seconds)
        elif "partition" in fault:
            links_by_fault = {
                "node_partition_one_way": self.random.choice(
                    [outgoing_links, all_links - outgoing_links]
                ),
                "link_partition": {(node, other_node), (other_node, node)},
                "store_link_partition": store_links,
            }
            cluster.proxy.block_links(links_by_fault.get(fault, all_links))
            time.sleep(hold_seconds)
            if fault == "wipe_during_partition":
                cluster.stop_servers([other_node])
                self.replace_disk(other_node, is_rollback=False)
                cluster.start_server(other_node)
                time.sleep(hold_seconds / 2)
        elif fault == "rollback_during_pause":
            pause_process(cluster.processes[node])
            time.sleep(hold_seconds)
            cluster.stop_servers([other_node])
            self.replace_disk(other_node, is_rollback=True)
            cluster.start_server(other_node)
            time.sleep(hold_seconds / 2)
        elif fault == "kill_during_storage_outage":
            cluster.stop_servers([*cluster.stores, node])
            cluster.start_server(node)
            time.sleep(hold_seconds)
        elif fault == "store_wipe_during_store_outage":
            cluster.stop_servers([store])
            time.sleep(1)
            other_store = self.random.choice([name for name in STORES if name != store])
            cluster.stop_servers([other_store])
            self.replace_disk(other_store, is_rollback=False)
            cluster.start_server(other_store)
            time.sleep(hold_seconds)
        elif fault == "kill_during_recovery":
            cluster.stop_servers([node])
            self.replace_disk(node, is_rollback=self.random.random() < 0.5)
            for _ in range(3):
                cluster.start_server(node)
                time.sleep(self.random.uniform(0.02, 0.5))
                node = self.random.choice([node, other_node])
                cluster.stop_servers([node])
        elif fault == "leader_churn":
            for _ in range(4):
                process = cluster.processes[self.random.choice(NODES)]
                pause_process(process)
                time.sleep(self.random.uniform(0.7, 1.4))
                process.send_signal(signal.SIGCONT)
        elif fault == "wipe_after_restart":
            cluster.stop_servers(NODES)
            for name in NODES:
                cluster.start_server(name)
            time.sleep(self.random.uniform(0.05, 1.2))
            cluster.stop_servers([node])
            self.replace_disk(node, is_rollback=False)
        elif scope == "all_kill_one":
            cluster.stop_servers(NODES)
            self.replace_disk(node, is_rollback=action == "rollback")
        elif action == "pause":
            for name in scopes[scope]:
                pause_process(cluster.processes[name])
            time.sleep(hold_seconds)
        else:
            signal_number = signal.SIGTERM if action == "terminate" else signal.SIGKILL
            cluster.stop_servers(scopes[scope], signal_number)
            if action in ("wipe", "rollback"):
                for name in scopes[scope]:
                    self.replace_disk(name, is_rollback=action == "rollback")
            if action == "corrupt":
                self.corrupt_disk(scopes[scope][0])
            time.sleep(self.random.choice([0, hold_seconds]))
        self.heal_cluster()

    def heal_cluster(self) -> None:
        cluster = self.cluster
        cluster.proxy.block_links([])
        for name in NODES + cluster.stores:
            if name in cluster.processes:
                cluster.processes[name].send_signal(signal.SIGCONT)
            else:
                cluster.start_server(name)

    def has_commits_since(self, start_time: float) -> bool:
        """Returns whether every shard has acknowledged a commit after `start_time`."""
        paths = [self.directory / f"{volume}.progress" for volume in self.volumes[:3]]
        return all(path.exists() and path.stat().st_mtime > start_time + 0.2 for path in paths)

    def wait_for_recovery(self, description: str) -> bool:
        """Waits until all servers are ready and every shard has acknowledged a further commit."""
        start_time = time.time()

        def has_recovered() -> bool:
            for name, process in list(self.cluster.processes.items()):
                if process.poll() is not None:
                    message = f"{name} exited with {process.returncode} after {description}"
                    self.record_failure("ServerExit", message)
                    self.cluster.start_server(name)
            return self.cluster.is_ready() and self.has_commits_since(start_time)

        if wait_until(has_recovered, RECOVERY_TIMEOUT_SECONDS):
            return True
        status = self.cluster.run_command("cluster", "status")
        (self.directory / "stuck-status.json").write_text(json.dumps(status, indent=1))
        message = f"no recovery within {RECOVERY_TIMEOUT_SECONDS} s after {description}"
        self.record_failure("StuckCluster", f"{message}; see stuck-status.json")
        return False

    def wait_for_watchers(self) -> None:
        """Waits until each watcher has checked the change that the last fault has delayed."""
        start_time = time.time()
        paths = [self.directory / f"{volume}.watched" for volume in self.volumes[:3]]
        if not wait_until(
            lambda: all(path.exists() and path.stat().st_mtime > start_time for path in paths),
            2 * RECOVERY_TIMEOUT_SECONDS,
        ):
            self.record_failure("StuckWatcher", "a watcher has not finished its check")

    def wait_for_web_server(self) -> None:
        """Waits until the server's own pool has uploaded the write of its last dead worker."""
        (self.directory / "server.stopping").touch()
        if not wait_until((self.directory / "server.stopped").exists, RECOVERY_TIMEOUT_SECONDS):
            self.record_failure("StuckOutbox", "the write of a dead worker stays queued")

    def wait_for_repair(self) -> None:
        """Waits until each store has reported three copies of all its objects."""
        time.sleep(15)  # A scrub finds the corrupt copies.
        pending_stores = set(STORES)

        def is_repaired() -> bool:
            for store in self.cluster.run_command("cluster", "status").get("stores", []):
                if (
                    store["is_live"]
                    and store["unconfirmed_object_count"] == 0
                    and not store.get("corrupt_object_count")
                ):
                    pending_stores.discard(store["name"])
            return not pending_stores or self.stop_event.wait(0.2)

        if not wait_until(is_repaired, 5 * RECOVERY_TIMEOUT_SECONDS):
            self.record_failure("StuckRepair", f"{pending_stores} have unconfirmed objects")

    def inject_server_faults(self) -> bool:
        """Injects faults until the duration ends. Returns False if the cluster is stuck."""
        faults = self.options.faults or SINGLE_FAULTS + COMBINED_FAULTS
        if self.options.weed:
            # SeaweedFS has one copy and does not fsync, so it is only paused.
            faults = [
                fault
                for fault in faults
                if fault == "all_stores_pause" or not re.search("stor(e|age)|machine|disk", fault)
            ]
        if self.options.weed or not self.options.zones:
            faults = [fault for fault in faults if "zone" not in fault]
        if len(NODES) == 3:
            faults = [fault for fault in faults if "_drain" not in fault]
        disk_owners = NODES if self.options.weed else NODES + STORES
        for name in disk_owners:
            self.back_up_server(name)
        deadline = time.monotonic() + self.options.duration
        pending_faults: list[str] = []
        repair_thread = threading.Thread()
        required_faults = set(faults if self.options.complete_faults else ())
        while time.monotonic() < deadline or required_faults:
            pending_faults = pending_faults or self.random.sample(faults, len(faults))
            # Until the stores are repaired, a second lost disk would exceed the fault model.
            permitted_faults = [
                fault
                for fault in [*pending_faults, *self.random.sample(faults, len(faults))]
                if not (repair_thread.is_alive() and STORE_DISK_FAULT_PATTERN.match(fault))
            ]
            if time.monotonic() >= deadline:
                permitted_faults = [fault for fault in permitted_faults if fault in required_faults]
            if not permitted_faults:
                time.sleep(0.2)
                continue
            fault = permitted_faults[0]
            required_faults.discard(fault)
            pending_faults = [other for other in pending_faults if other != fault]
            node, other_node = self.random.sample(NODES, 2)
            while "_drain" in fault and node not in self.list_drainable_nodes():
                node, other_node = self.random.sample(NODES, 2)
            store = self.random.choice(self.cluster.stores)
            self.back_up_server(self.random.choice(disk_owners))
            time.sleep(self.random.uniform(0.5, 1.5))
            start_time = time.monotonic()
            if fault == "none":
                time.sleep(self.options.fault_seconds)
            else:
                self.inject_server_fault(fault, node, other_node, store)
            heal_time = time.monotonic()
            has_recovered = self.wait_for_recovery(f"{fault} ({node}, {other_node}, {store})")
            self.recorder.record_event(
                "fault",
                fault=fault,
                targets=[node, other_node, store],
                start=start_time,
                heal=heal_time,
            )
            if not has_recovered:
                return False
            if STORE_DISK_FAULT_PATTERN.match(fault):
                repair_thread = threading.Thread(target=self.wait_for_repair, daemon=True)
                repair_thread.start()
        return True

    def drain_replica(self, config: DeviceConfig) -> None:
        if config.role == "waker":
            config = replace(config, replica_directory=f"{config.replica_directory}-wake")
        config = replace(config, role="drain", process_id=f"p{next(self.serial_numbers)}")
        BindingDevice(replace(config, has_slow_link=False)).drain_outbox()

    def record_final_state(self, operator: HistoryOperator) -> None:
        """Drains every replica directory, restarts all nodes, and exports every volume."""
        for name, _ in self.revocable_devices:
            self.cluster.run_command("device", "restore", name, timeout="60s")
        (consumer_config,) = (it for it in self.inactive_replicas if it.role == "consumer")
        self.inactive_replicas.remove(consumer_config)
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.drain_replica, self.inactive_replicas))
        if self.simulator:
            self.simulator.record_result(self.recorder)
        self.cluster.reboot_probability = 0.5
        self.cluster.stop_servers(NODES)
        self.recorder.record_event("counts", counts=self.cluster.stop_counts)
        for name in NODES:
            shutil.rmtree(self.cluster.get_data_directory(name) / "cache", ignore_errors=True)
            self.cluster.start_server(name)
        client = lazypage.Client(self.cluster.directory / "client.toml", timeout=60)
        for volume in self.volumes:
            path = self.directory / f"{volume}.db"
            with self.recorder.record_call("final", volume=volume) as event:
                lsn = client.export_file(volume, path)
                log = self.cluster.run_command(
                    "volume", "log", volume, "--limit", str(lsn), timeout="60s"
                )
                event.update(inspect_export(path), lsn=lsn)
                event["log"] = [
                    (commit["lsn"], commit["transaction_id"]) for commit in log["commits"]
                ]
                with contextlib.closing(sqlite3.connect(path)) as connection:
                    event["journal"] = connection.execute("SELECT * FROM journal").fetchall()
                    event["lists"] = connection.execute("SELECT * FROM list").fetchall()
                    event["parents"] = connection.execute("SELECT * FROM parent").fetchall()
                    event["wrong_parents"] = connection.execute(WRONG_PARENT_QUERY).fetchall()
        consumer = FeedDevice(replace(consumer_config, process_id=f"p{next(self.serial_numbers)}"))
        if not wait_until(consumer.consume_batch, 2 * RECOVERY_TIMEOUT_SECONDS):
            self.record_failure("StuckConsumer", "the change feed still has unread commits")
        operator.record_final_state()

    def run_background_task(self, task: Callable[[], None]) -> None:
        try:
            task()
        except Exception:
            self.record_failure("HarnessError", traceback.format_exc())

    def run_experiment(self) -> None:
        threads: list[threading.Thread] = []

        def stop_devices() -> None:
            self.stop_event.set()
            for thread in threads:
                thread.join()
            self.inactive_replicas += [self.kill_device(id_) for id_ in list(self.devices)]

        try:
            self.cluster.start_cluster()
            self.start_devices()
            if self.options.simulator_mode:
                self.simulator = Simulator(self.options)
                self.simulator.wait_for_setup()
            self.recorder.record_event(
                "start",
                lease_seconds=self.options.lease_seconds,
                outcome_seconds=self.options.outcome_seconds,
            )
            if not self.wait_for_recovery("the start"):
                return
            operator = HistoryOperator(self.cluster, self.stop_event, self.volumes)
            operator.record_initial_state()
            volume_groups = [self.volumes[:3], *([volume] for volume in self.volumes[3:])]
            tasks = [functools.partial(self.collect_garbage, group) for group in volume_groups]
            for task in (
                *tasks,
                self.inject_device_faults,
                self.manage_volume,
                self.revoke_devices,
                operator.manage_forks,
                operator.run_backups,
                operator.run_restore_drills,
            ):
                threads.append(threading.Thread(target=self.run_background_task, args=(task,)))
                threads[-1].start()
            if self.inject_server_faults():
                self.wait_for_web_server()
                self.wait_for_watchers()
                stop_devices()
                self.record_final_state(operator)
        finally:
            stop_devices()
            if self.simulator:
                self.simulator.stop_process()
            # This deletes the sync records.
            self.cluster.reboot_probability = 1
            self.cluster.stop_servers(self.cluster.processes)
            if self.relay:
                self.relay.kill()
                self.relay.wait()
