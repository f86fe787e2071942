"""Input: one bit flips in the first whole state of a shard, which the retained points share. The cluster is intact, and
`backup run --once` runs three more times. In the control, no bit flips.
Expected (K1011, backup.md): a run stores new states, and later runs succeed.
Fault: each run adds a point, but exits with code 1 and names the damaged state, for as long as a point with it is retained.
"""

from support import Cluster, check_result, describe_exit, exit_with_status
from support.backup import run_backup

ZSTD_MAGIC = bytes.fromhex("28b52ffd")

cluster = Cluster("--shards", 2)
cluster.create_volume("CREATE TABLE job(name)")
for name, is_damaged in (("control: an intact target", False), ("a damaged state", True)):
    target = cluster.create_path()
    assert run_backup(target).returncode == 0
    paths = sorted(target.glob("states/*"))
    state_path = next(path for path in paths if path.read_bytes().startswith(ZSTD_MAGIC))
    assert run_backup(target).returncode == 0
    if is_damaged:
        content = state_path.read_bytes()
        state_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    results = [run_backup(target) for _ in range(3)]
    check_result(name, results[-1].returncode == 0, [describe_exit(it)[:70] for it in results])
exit_with_status()
