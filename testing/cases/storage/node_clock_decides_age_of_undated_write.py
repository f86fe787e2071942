"""Input: a `script` write is queued before the replica's first sync, on a volume that is older than
`outcome_retention`. The device's clock is correct. (a) The nodes' wall clocks jump 8 days forward,
and the device syncs at once. (b) The write commits and its outcome expires. The nodes' clocks step
back by one hour, and a backup of the replica from before the sync is restored.
Expected: (a) the write commits or is reported as `unknown` (K266 shows why it must be). (b) It is
not applied again (B2, P2.4, whose limit names only the device's clock).
Fault: `bound_creation` takes the write's age from the leader's wall clock. (b) is applied twice.
"""

import shutil
import struct
import tempfile
import time
from pathlib import Path

from support import check_result, compile_library, exit_with_status
from support_storage import TunedCluster

# Adds the seconds in the file $CLOCK_OFFSET_PATH to the wall clock.
CLOCK_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset;
__attribute__((constructor)) static void map_offset(void) {
    const char *path = getenv("CLOCK_OFFSET_PATH");
    if (path) offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (offset && clock == CLOCK_REALTIME) time->tv_sec += *offset;
    return result;
}
"""
TUNING = 'retention = "0s"\nlease = "6s"\noutcome_retention = "6s"'
offset_path = Path(tempfile.mkdtemp()) / "offset"
offset_path.write_bytes(bytes(8))
environment = {"LD_PRELOAD": compile_library(CLOCK_SOURCE), "CLOCK_OFFSET_PATH": str(offset_path)}
cluster = TunedCluster(TUNING, environment=environment)
client = cluster.create_client()


def set_clock_offset(seconds: int) -> None:
    with offset_path.open("r+b") as file:
        file.write(struct.pack("q", seconds))


def run_sql(volume: str, sql: str) -> list[list[int]]:
    return cluster.get_json("sql", volume, sql, "--replica", cluster.create_path())["rows"]


def expire_outcomes(volume: str) -> None:
    run_sql(volume, "INSERT INTO filler VALUES (1)")
    time.sleep(7.5)
    cluster.get_json("gc", volume)


def queue_increment(volume: str) -> Path:
    with client.open_replica(volume, directory := cluster.create_path()) as replica:
        replica.set_offline(True)
        replica.queue_script("UPDATE counter SET value = value + 1", mode="script")
    return directory


def sync_replica(volume: str, directory: Path) -> list[str]:
    with client.open_replica(volume, directory) as replica:
        return [f"{write.state}: {write.error}" for write in replica.sync().conflicts]


def run_scenario(label: str, volume: str, forward_seconds: int, backward_seconds: int) -> None:
    client.create_volume(volume)
    run_sql(volume, "CREATE TABLE filler(value); CREATE TABLE counter AS SELECT 0 AS value")
    directory = queue_increment(volume)
    backup_directory = shutil.copytree(directory, cluster.create_path())
    assert not sync_replica(volume, directory)
    expire_outcomes(volume)
    set_clock_offset(-backward_seconds)
    sync_replica(volume, backup_directory)
    rows = run_sql(volume, "SELECT value FROM counter")
    check_result(f"{label}(b) the restored write is applied once", rows == [[1]], rows)

    set_clock_offset(forward_seconds)
    failures = sync_replica(volume, queue_increment(volume))
    is_reported = forward_seconds and [it.split(":")[0] for it in failures] == ["unknown"]
    rows = run_sql(volume, "SELECT value FROM counter")
    check_result(f"{label}(a) a new write", rows == [[1 if is_reported else 2]], (rows, failures))


run_scenario("control: correct clocks: ", "first", 0, 0)
run_scenario("", "second", 8 * 86400, 3600)
exit_with_status()
