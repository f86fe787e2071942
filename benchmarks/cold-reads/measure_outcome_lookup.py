"""Measures what the duplicate check of one write reads, as the commit count of its volume grows.

The volume has one row. S3 has a 30 ms delay. The small caches are the default ones divided by
256, and so stand for a volume with 256 times the commits. Needs the Python package.
"""

import subprocess
import uuid

from s3_cluster import Cluster, create_parser

import lazypage

WORKLOAD = """
format = 1
seed = 1
duration_s = 1
links.loopback = {{ rtt_ms = 0, down_kbit_s = 1000000, up_kbit_s = 1000000 }}
databases = [{{ name = "busy", schema = "counter", count = 1, row_count = 1, backlog = "add" }}]
[schemas.counter]
schema_sql = "CREATE TABLE counter(value INT); INSERT INTO counter VALUES (0)"
transactions.add = {{ kind = "write", statements = [{{ sql = "{sql}" }}] }}
[[devices]]
name = "sleeper"
count = 1
link = "loopback"
databases = "busy"
initial_state = "warm"
commits_behind = {commit_count}
first_wake_s = [0, 0]
awake_s = 1
"""
UPDATE_SQL = "UPDATE counter SET value = value + 1"
SMALL_CACHES = f"memory_cache_bytes = {8 << 20}\ndisk_cache_bytes = {8 << 20}"
parser = create_parser(__doc__)
parser.add_argument("--commits-per-round", type=int, default=500_000)
parser.add_argument("--round-count", type=int, default=4)
options = parser.parse_args()
cluster = Cluster(options, shard_count=1)
workload_path = cluster.directory / "workload.toml"
workload_path.write_text(WORKLOAD.format(sql=UPDATE_SQL, commit_count=options.commits_per_round))


def measure_write(label: str, replica_name: str, transaction_id: str | None = None) -> None:
    def commit_write() -> None:
        replica.queue_script(UPDATE_SQL, mode="script", transaction_id=transaction_id)
        assert replica.sync().committed

    client = lazypage.Client(cluster.client_path)
    with client.open_replica(volume, cluster.directory / replica_name) as replica:
        if replica_name == "current":
            replica.sync()
        cluster.measure_call(label, commit_write)


for round_index in range(options.round_count):
    cluster.set_s3_delay(0)
    command = [options.binary_directory / "lazypage-sim", "run", workload_path, "--mode=script"]
    command += ["--config", cluster.client_path, "--work-dir", cluster.directory / "simulator"]
    subprocess.run([*command, "--reuse-databases"], stdout=subprocess.DEVNULL, check=True)
    cluster.wait_until_layers_idle(6)
    (info,) = cluster.get_json("volume", "list")["volumes"]
    volume = info["name"]
    print(f"{info['lsn']} commits, {info['stored_bytes'] / 1e6:.0f} MB stored")
    cluster.set_s3_delay(30)
    cluster.restart_machines(SMALL_CACHES)
    for attempt in (1, 2, 3):
        measure_write(f"small caches, supplied id {attempt}", "current", str(uuid.uuid4()))
    cluster.restart_machines()
    measure_write("a device that has just synced", "current")
    measure_write("a device that has never synced", f"sleeper{round_index}")
    measure_write("supplied id, with warm caches", "current", str(uuid.uuid4()))
