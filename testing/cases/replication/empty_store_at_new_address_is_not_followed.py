"""Input: one of three machines stops, loses its store's directory, and starts at a new address. The others keep running.
Expected: running stores follow it (object-storage.md, "Move one to a new address"), and send it its copies.
Fault (K301): only the directory tells a store that its address is new. An empty one announces nothing, so the others
keep calling the old address.
"""

import shutil

from support import check_result, exit_with_status, reserve_ports, wait_until
from support.deployment import Deployment

for name, is_emptied in (("control: it keeps its directory", False), ("it starts empty", True)):
    deployment = Deployment(shard_count=1)
    assert deployment.start_machines("--bootstrap", timeout=90)
    deployment.run_client("volume", "create", "jobs", check=True)
    assert deployment.run_sql("jobs", "CREATE TABLE job(id)") == []
    deployment.stop_machines(3)
    deployment.run_client("gc", "jobs", "--timeout=5s")
    objects_directory = deployment.directory / "data/store1/objects"
    expected_names = {path.name for path in objects_directory.iterdir()}
    if is_emptied:
        shutil.rmtree(deployment.directory / "data/store3")
    deployment.base_ports[3] = reserve_ports()
    deployment.initialize_cluster()
    deployment.start_machine(3)

    def list_missing_names(root=deployment.directory, names=expected_names) -> list[str]:
        paths = [
            (root / "data/store1/objects" / it, root / "data/store3/objects" / it) for it in names
        ]
        return [source.name for source, copy in paths if source.exists() and not copy.exists()]

    check_result(name, wait_until(lambda: not list_missing_names(), 40), list_missing_names())
    deployment.kill_machines()
exit_with_status()
