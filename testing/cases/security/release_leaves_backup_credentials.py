"""Input: a restore from S3 is repeated with new credentials, as the manual describes. During `backup release`, the
cluster's own storage refuses the reads of the second location record. The release is then repeated without the fault.
In the control, no read fails.
Expected (BK13): after a successful release, the cluster's storage no longer has the backup's credentials.
Fault: a failed read of a later record counts as the end of the records. The release deletes only the first one, and
succeeds. No later release finds the second one, which has the current secret key.
"""

import os

from support import Cluster, check_result, exit_with_status, get_json, run_lazypage
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint

SOURCE = "s3://bucket/backup"


def run_scenario(name: str, has_fault: bool) -> None:
    def refuse_read(method: str, path: str) -> int | None:
        is_refused = has_fault and method == "GET" and path.endswith("restore-sources/00000001")
        return 403 if is_refused else None

    storage = start_s3_endpoint()
    standby = Deployment(s3_mock=storage)
    assert standby.start_machines("--bootstrap")
    for secret_key in ("first-secret", "second-secret"):
        arguments = ("backup", "restore", "--source", SOURCE, "--old-cluster-is-stopped")
        run_lazypage(*arguments, environment={"AWS_SECRET_ACCESS_KEY": secret_key}, check=True)
    storage.request_hook = refuse_read
    run_lazypage("backup", "release", "--source", SOURCE, "--timeout=10s")
    storage.request_hook = lambda method, path: None
    get_json("backup", "release", "--source", SOURCE)
    names = [key for key, content in dict(storage.objects).items() if b"-secret" in content]
    check_result(name, not names, f"objects with a secret key: {names}")
    standby.kill_machines()


os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{start_s3_endpoint().server_port}",
    AWS_REGION="test",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
)
primary = Cluster("--shards", 1)
primary.create_volume("CREATE TABLE job(name)")
get_json("backup", "run", "--once", "--target", SOURCE)
primary.run_command("down")
run_scenario("control: no fault", False)
run_scenario("a failed read", True)
exit_with_status()
