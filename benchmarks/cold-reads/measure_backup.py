"""Measures the lag of `backup run` under load, and then the restore of the killed cluster.

Each cluster's own S3 has a 30 ms delay, and that of the backup 80 ms.
"""

import atexit
import concurrent.futures
import os
import random
import re
import signal
import statistics
import subprocess
import time
from pathlib import Path

from s3_cluster import Bucket, Cluster, create_parser, read_url, wait_until

WORKLOAD_PATH = Path(__file__).parents[1] / "workloads/backup.toml"
SHARD_COUNT, SAMPLED_VOLUME_COUNT = 24, 200
BACKUP_URL = "s3://bucket/backup"
parser = create_parser(__doc__)
parser.add_argument("--scale", default="1")
parser.add_argument("--load-multiplier", default="1")
parser.add_argument("--duration-s", type=int, default=150)
parser.add_argument("--restore-count", type=int, default=3)
options = parser.parse_args()
metrics_port = options.base_port + 21


def start_process(*command: object) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(list(map(str, command)), start_new_session=True)
    atexit.register(kill_process, process)
    return process


def kill_process(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def read_metric(port: int, name: str) -> float:
    values = re.findall(rf"(?m)^{re.escape(name)} (\S+)$", read_url(port, "/metrics"))
    return sum(map(float, values))


def count_commits(cluster: Cluster) -> float:
    name = 'lazypage_writes_total{result="committed"}'
    ports = [cluster.get_port(machine_id) + 2 for machine_id in cluster.machine_ids]
    return sum(read_metric(port, name) for port in ports)


def read_cpu_s(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_lag() -> None:
    cluster = Cluster(options, SHARD_COUNT)
    flags = ("--config", cluster.client_path)
    backup_flags = ("--target", BACKUP_URL, f"--metrics-listen=127.0.0.1:{metrics_port}")
    backup = start_process(cluster.executable, "backup", "run", *backup_flags, *flags)
    simulator = start_process(
        cluster.executable.with_name("lazypage-sim"),
        *("run", WORKLOAD_PATH, "--mode=checked", "--scale", options.scale, *flags),
        *("--work-dir", cluster.directory / "simulator", "--on-disk-percent=0"),
        *("--load-multiplier", options.load_multiplier),
    )
    volume_count = round(20_000 * float(options.scale))
    wait_until(lambda: simulator.poll() or count_commits(cluster) > 1.1 * volume_count, 1800)
    wait_until(lambda: bucket.get_counts()["put:points"])
    cluster.set_s3_delay(30)

    def read_counters() -> list[float]:
        counts = bucket.get_counts()
        names = ("put:objects:bytes", "put:states:bytes", "put")
        own_bytes = cluster.get_s3_counts()["put:layers:bytes"]
        return [
            count_commits(cluster),
            read_cpu_s(backup),
            own_bytes,
            *map(counts.__getitem__, names),
        ]

    before, start_time, lags_s = read_counters(), time.monotonic(), []
    while time.monotonic() - start_time < options.duration_s:
        lags_s.append(read_metric(metrics_port, "lazypage_backup_lag_seconds"))
        time.sleep(0.5)
    after, elapsed_s = read_counters(), time.monotonic() - start_time
    assert simulator.poll() is None and backup.poll() is None and min(lags_s) > 0
    commit_count, cpu_s, own_bytes, object_bytes, state_bytes, put_count = (
        end - start for start, end in zip(before, after, strict=True)
    )
    memory = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{backup.pid}/status").read_text())[0]
    error_count = read_metric(metrics_port, "lazypage_backup_errors_total")
    print(
        f"{commit_count / elapsed_s:.0f} commits/s: lag median {statistics.median(lags_s):.1f} s,",
        f"max {max(lags_s):.1f} s; {cpu_s / elapsed_s:.2f} cores, {int(memory) // 1000} MB,",
        f"{put_count / elapsed_s:.1f} PUTs/s, {error_count:.0f} errors; bytes per commit:",
        f"{object_bytes / commit_count:.0f} of objects,",
        f"{state_bytes / commit_count:.0f} of states,",
        f"{own_bytes / commit_count:.0f} of layers in the cluster",
        flush=True,
    )
    kill_process(backup)
    kill_process(simulator)
    cluster.close()


def measure_restore() -> None:
    cluster = Cluster(options, SHARD_COUNT)
    cluster.set_s3_delay(30)

    def measure_first_read(volume: str) -> float:
        start_time, replica = time.monotonic(), cluster.directory / volume
        sql = "SELECT * FROM job ORDER BY id DESC LIMIT 8"
        assert len(cluster.get_json("sql", volume, sql, "--replica", replica)["rows"]) == 8
        return time.monotonic() - start_time

    start_time = time.monotonic()
    report = cluster.get_json(
        "backup", "restore", "--source", BACKUP_URL, "--old-cluster-is-stopped"
    )
    restore_s = time.monotonic() - start_time
    stored_bytes = cluster.get_s3_counts()["stored:layers:bytes"]
    names = [volume["name"] for volume in report["volumes"]]
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        sample = random.sample(names, min(len(names), SAMPLED_VOLUME_COUNT))
        reads_s = sorted(pool.map(measure_first_read, sample))
    cluster.get_json("backup", "release", "--source", BACKUP_URL)
    print(
        f"restore of {len(names)} volumes: {restore_s:.1f} s, with {stored_bytes // 10**6} of "
        f"{cluster.get_s3_counts()['stored:layers:bytes'] // 10**6} MB copied; first reads: median "
        f"{statistics.median(reads_s):.2f} s, max {reads_s[-1]:.2f} s; all copied after "
        f"{time.monotonic() - start_time:.0f} s",
        flush=True,
    )
    cluster.close()


bucket = Bucket(options.base_port + 20)
bucket.set_delay(80)
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{bucket.port}",
    AWS_REGION="test",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
)
measure_lag()
for _ in range(options.restore_count):
    measure_restore()
