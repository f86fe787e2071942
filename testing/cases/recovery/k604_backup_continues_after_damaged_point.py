"""Input: a device is revoked between two restore points, and one bit of the newer point's record is flipped.
Expected (backup.md): a restore uses the older point, and keeps the revocation. `backup status` names the record.
`backup run` adds further points, and the damaged one expires.
"""

import shutil

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.backup import run_backup, run_restore

primary = Cluster("--shards", 1)
volume, directory = primary.create_volume("CREATE TABLE job(name)"), primary.create_path()
target_flags = ("--target", directory.as_uri())
assert run_backup(directory).returncode == 0
get_json("device", "revoke", "stolen")
assert run_backup(directory).returncode == 0
record_path = max(path for path in (directory / "points").iterdir() if not path.suffix)
record = bytearray(record_path.read_bytes())
record[len(record) // 2] ^= 1
record_path.write_bytes(record)
damaged_directory = shutil.copytree(directory, primary.create_path())

damaged_paths = get_json("backup", "status", *target_flags)["damaged_points"]
check_result("status names it", damaged_paths == [f"points/{record_path.name}"], damaged_paths)
result = run_lazypage("backup", "status", "--verify", *target_flags)
check_result("--verify fails", result.returncode == 1, describe_exit(result))
primary.client.execute_remote(volume, "INSERT INTO job VALUES ('later')")
for flags, expected_counts in [((), (2, 1)), (("--retention", "0s"), (1, 0))]:
    assert run_backup(directory, *flags).returncode == 0
    status = get_json("backup", "status", *target_flags)
    counts = (status["restore_point_count"], len(status["damaged_points"]))
    check_result(f"intact and damaged points with {flags}", counts == expected_counts, counts)
get_json("backup", "status", "--verify", *target_flags)
primary.run_command("down")

standby = Cluster("--shards", 1)
assert run_restore(damaged_directory).returncode == 0
revocations = run_lazypage("device", "list-revoked", check=True).stdout
check_result("the device stays revoked", "stolen" in revocations, revocations)
exit_with_status()
