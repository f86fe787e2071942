"""Input: the object files of store2 are deleted while it runs, or (control) they are not. `cluster remove store1` exits 0.
Then the disk of store3 is lost, and replaced. `scrub_interval` is 1 h instead of 10 s, in place of a data set whose
scrub takes that long.
Expected: `remove` returns only once the other stores have verified their copies (O9, S11), so every volume is readable.
A `remove` that waits or fails is also correct, except in the control.
bb9feb3: store2 confirms its copies from its index in memory. The removal ends while objects have only one
copy. After the disk loss no volume can be read. The objects remain only on the removed store's disk.
"""

import contextlib
import shutil
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import EXECUTABLE, check_result, describe_exit, exit_with_status
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(10)]


def export_volume(deployment, volume):
    command = [
        EXECUTABLE,
        "export",
        volume,
        deployment.create_path(),
        "--config",
        deployment.client_path,
    ]
    return subprocess.run(["timeout", "15", *command], capture_output=True, text=True)


for name, is_wiped in (("control", False), ("store2 has lost its files", True)):
    deployment = Deployment(tables='[store_tuning]\nscrub_interval = "1h"')
    assert deployment.start_machines("--bootstrap"), "the cluster did not start"
    with contextlib.closing(sqlite3.connect(path := deployment.create_path())) as connection:
        connection.executescript("CREATE TABLE job(name); INSERT INTO job VALUES ('pump')")
    for volume in VOLUMES:
        deployment.run_client("import", path, volume, check=True)
    time.sleep(8)  # Every object receives its third copy.
    for path in (deployment.directory / "data/store2/objects").iterdir() if is_wiped else []:
        path.unlink()
    start_time, is_removed = time.monotonic(), False
    with contextlib.suppress(subprocess.SubprocessError):
        command = [EXECUTABLE, "cluster", "remove", "store1", "--config", deployment.client_path]
        subprocess.run(command, capture_output=True, check=True, timeout=40)
        is_removed = True
        print(f"{name}: the removal took {time.monotonic() - start_time:.1f} s")
        deployment.stop_machines()  # The restart empties the nodes' memory caches.
        shutil.rmtree(deployment.directory / "data/store3")
        deployment.start_machines(timeout=10)
    if not is_wiped:
        check_result("control: the removal completes", is_removed, is_removed)
    with ThreadPoolExecutor(len(VOLUMES)) as executor:
        results = executor.map(lambda volume: export_volume(deployment, volume), VOLUMES)
    failures = [describe_exit(result) for result in results if result.returncode]
    file_counts = [
        len(list((deployment.directory / f"data/store{it}/objects").iterdir())) for it in (1, 2, 3)
    ]
    check_result(
        name,
        not failures,
        f"{len(failures)} of {len(VOLUMES)} exports fail {failures[:1]}; files {file_counts}",
    )
    deployment.kill_machines()
    shutil.rmtree(deployment.directory)
exit_with_status()
