"""Input: a device is revoked between two restore points, and the newer point's record is lost. Its marker stays.
In the control, the record is truncated by one byte.
Expected (backup.md): `--verify` fails, and a restore "revokes every device that the damaged one may have listed".
Fault: only the expiry takes a marker without a record for a damaged point. `--verify` passes, and the restore
silently uses the older point and its revocations.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.backup import run_backup, run_restore

for name, is_lost in (("control: a truncated record", False), ("a lost record", True)):
    primary = Cluster("--shards", 1)
    primary.create_volume("CREATE TABLE job(name)")
    directory = primary.create_path()
    assert run_backup(directory).returncode == 0
    get_json("device", "revoke", "stolen")
    assert run_backup(directory).returncode == 0
    primary.run_command("down")
    record_path = max(path for path in (directory / "points").iterdir() if not path.suffix)
    if is_lost:
        record_path.unlink()
    else:
        record_path.write_bytes(record_path.read_bytes()[:-1])
    result = run_lazypage("backup", "status", "--verify", "--target", directory.as_uri())
    check_result(f"{name}: --verify fails", result.returncode == 1, describe_exit(result))
    standby = Cluster("--shards", 1)
    assert run_restore(directory).returncode == 0
    revocations = run_lazypage("device", "list-revoked", check=True).stdout
    check_result(f"{name}: the device stays revoked", "stolen" in revocations, revocations)
    standby.run_command("down")
exit_with_status()
