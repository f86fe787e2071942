"""Input: a remote write commits. Its volume is exported and deleted, but not purged, and the export is
imported under the same name. The cluster is restored from a backup, or forced, before or after that
import. The write is then repeated with its transaction id.
Expected: it is not applied again. In the control, the cluster is only restarted.
"""

import shutil
import uuid

from support import check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.backup import run_backup, run_restore
from support.deployment import Deployment


def recover_cluster(deployment: Deployment, recovery: str) -> None:
    backup_directory = deployment.create_path()
    assert not run_backup(backup_directory).returncode
    deployment.stop_machines()
    if recovery == "restore":
        shutil.rmtree(deployment.directory / "data")
        assert deployment.start_machines("--bootstrap", timeout=90)
        assert not run_restore(backup_directory).returncode
        return
    if recovery == "force":
        deployment.move_node_directories(2, 3)
        flags = ("--config", deployment.cluster_path, "--accept-data-loss")
        run_lazypage("cluster", "force", "node1", *flags, check=True)
    assert deployment.start_machines(timeout=90)


def check_recovery(recovery: str) -> None:
    deployment = Deployment()
    assert deployment.start_machines("--bootstrap", timeout=90)
    paths = {volume: deployment.create_path() for volume in ("earlier_import", "later_import")}
    write = ("--remote", "INSERT INTO payment VALUES (1)", "--transaction-id", str(uuid.uuid4()))
    for volume, path in paths.items():
        get_json("volume", "create", volume)
        get_json("sql", volume, "--remote", "CREATE TABLE payment(amount)")
        get_json("sql", volume, *write)
        get_json("export", volume, path)
        get_json("volume", "delete", volume)
    get_json("import", paths["earlier_import"], "earlier_import")
    get_json("gc", "earlier_import")
    recover_cluster(deployment, recovery)
    get_json("import", paths["later_import"], "later_import")
    assert len(get_json("volume", "list", "--deleted")["volumes"]) == len(paths)
    for volume in paths:
        repetition = describe_exit(run_lazypage("sql", volume, *write))
        rows = get_json("sql", volume, "--remote", "SELECT count(*) FROM payment")["rows"]
        assert recovery != "restart" or rows == [[1]], (rows, repetition)
        check_result(f"{recovery}, {volume}: one row exists", rows == [[1]], (rows, repetition))
    deployment.kill_machines()


for recovery_name in ("restart", "restore", "force"):
    check_recovery(recovery_name)
exit_with_status()
