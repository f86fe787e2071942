"""Input: a volume is moved to another cluster. The first import is killed. A device then commits a write from before its
first sync to the old cluster. The operator exports to the same path again, and repeats the import, which resumes. A
disk image of the replica from before its upload syncs with the new cluster. The control deletes the resume file.
Expected (P2.4): the import of a marked export, or `import --restore`, does not apply the write again.
Fault: a resumed import keeps the first attempt's hidden volume, with its restore flag and its restore time. It reads no
marker, and a write between the two attempts counts as newer than the file.
"""

import os
import shutil
import subprocess
from pathlib import Path

from support import (
    EXECUTABLE,
    Cluster,
    Relay,
    check_result,
    exit_with_status,
    run_lazypage,
    wait_until,
)

SETUP_SQL = """CREATE TABLE payment AS SELECT 0 AS amount;
    CREATE TABLE photo AS SELECT randomblob(2000000) AS content"""
RESUME_DIRECTORY = Path(os.environ["XDG_CACHE_HOME"]) / "lazypage/imports"


def interrupt_import(*arguments: str | Path) -> None:
    relay.bytes_per_second = 100_000
    command = [EXECUTABLE, "import", *arguments, "--config", relay.write_config()]
    with subprocess.Popen(command) as process:
        assert wait_until(lambda: any(path.read_text() for path in RESUME_DIRECTORY.glob("*")))
        process.kill()


def run_scenario(name: str, flags: list[str], is_resumed: bool) -> None:
    volume, path = old_cluster.create_volume(SETUP_SQL), old_cluster.create_path()
    old_cluster.client.export_file(volume, path)
    interrupt_import(path, volume, *flags)

    directory = old_cluster.create_path()
    with old_cluster.client.open_replica(volume, directory) as replica:
        replica.queue_script("UPDATE payment SET amount = amount + 5", mode="script")
    image = {file: file.read_bytes() for file in directory.rglob("*") if file.is_file()}
    with old_cluster.client.open_replica(volume, directory) as replica:
        assert not replica.sync().conflicts
    for file in directory.rglob("*"):
        if file.is_file() and file not in image:
            file.unlink()
    for file, content in image.items():
        file.write_bytes(content)

    old_cluster.client.export_file(volume, path)
    if not is_resumed:
        shutil.rmtree(RESUME_DIRECTORY)
    run_lazypage("import", path, volume, *flags, check=True)
    with new_cluster.client.open_replica(volume, directory) as replica:
        states = [write.state for write in replica.sync().conflicts]
    ((amount,),) = new_cluster.read_committed_rows(volume, "SELECT amount FROM payment")
    check_result(name, amount == 5, f"amount {amount}, outbox {states}")


old_cluster, new_cluster = Cluster("--shards", 1), Cluster("--shards", 1)
relay = Relay(new_cluster)
for label, import_flags in (("a marked export", []), ("--restore", ["--restore"])):
    run_scenario(f"control: {label}, not resumed", import_flags, False)
    run_scenario(f"{label}, resumed", import_flags, True)
exit_with_status()
