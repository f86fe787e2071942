"""Input: a volume is purged, and all nodes are lost. While `cluster rebuild` verifies another volume
of the shard, a new volume is created with the purged name.
Expected: the creation is refused, or the new volume refuses the purged one's token. In the control,
the volume is created after the rebuild.
"""

import threading

from support import (
    S3Handler,
    check_result,
    create_token,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
    start_s3_mock,
)
from support.deployment import Deployment

layer_requested, layers_released = threading.Event(), threading.Event()


class DelayingHandler(S3Handler):
    def do_GET(self) -> None:
        if "/layers/" in self.path.partition("?")[0]:
            layer_requested.set()
            layers_released.wait()
        self.handle_request()


s3_mock = start_s3_mock()
deployment = Deployment(s3_mock=s3_mock)
assert deployment.start_machines("--bootstrap", timeout=90)
tokens = {}
for volume in ("jobs", "control", "trial"):
    get_json("volume", "create", volume)
    get_json("sql", volume, "--remote", "CREATE TABLE job(name)")
    tokens[volume] = create_token(volume, "write")
for volume in ("control", "trial"):
    get_json("volume", "delete", volume, "--purge")
get_json("gc", "jobs")

deployment.kill_machines()
deployment.move_node_directories()
s3_mock.RequestHandlerClass = DelayingHandler
deployment.start_machines("--bootstrap", timeout=0)
rebuild = start_call(get_json, "cluster", "rebuild", "--old-cluster-is-stopped", "--timeout=120s")
assert layer_requested.wait(timeout=120)
creation = run_lazypage("volume", "create", "trial", "--timeout=5s")
layers_released.set()
assert [entry["name"] for entry in rebuild.result()[0]["volumes"]] == ["jobs"]
if creation.returncode:
    run_lazypage("volume", "create", "trial")
get_json("volume", "create", "control")

for volume in ("control", "trial"):
    get_json("sql", volume, "--remote", "CREATE TABLE secret AS SELECT 'other customer' AS text")
    environment = {"LAZYPAGE_TOKEN": tokens[volume]}
    result = run_lazypage(
        "sql", volume, "--remote", "SELECT * FROM secret", environment=environment
    )
    is_refused = "PermissionDenied" in result.stderr
    assert is_refused or volume != "control", describe_exit(result)
    check_result(f"{volume} refuses the earlier token", is_refused, describe_exit(result))
exit_with_status()
