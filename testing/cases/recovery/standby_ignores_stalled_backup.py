"""Input: two `backup run` processes reach one bucket by two routes. The route of the one that has added the last point
then stalls each put of an object, and passes the small records. In the control, that process is killed.
Expected (BK2, "two can run at once"): the other process backs up the next commit, as in release 0.4.0.
Fault: the first one goes on adding points with the shard's old state, so the other stands by for as long as the stall lasts.
"""

import json
import os
import subprocess
import threading
import time
from http.server import HTTPServer

import lazypage
from support import (
    EXECUTABLE,
    check_result,
    cleanup_stack,
    exit_with_status,
    get_json,
    run_lazypage,
    wait_until,
)
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint

TARGET_FLAGS = ("--target", "s3://bucket/backup")


def build_environment(endpoint: HTTPServer) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{endpoint.server_port}",
        "AWS_REGION": "test",
        "AWS_ACCESS_KEY_ID": "dummy",
        "AWS_SECRET_ACCESS_KEY": "dummy",
        "AWS_ALLOW_HTTP": "true",
    }


def run_scenario(name: str, is_killed: bool) -> None:
    endpoints = [first := start_s3_endpoint(), start_s3_endpoint(first)]
    writer_indexes, stalled_indexes, processes = [], set(), []

    def handle_request(index: int, method: str, path: str) -> None:
        if method == "PUT" and path.endswith(".complete"):
            writer_indexes.append(index)
        if method == "PUT" and "/objects/" in path and index in stalled_indexes:
            threading.Event().wait()

    def read_status() -> dict:
        environment = build_environment(first)
        arguments = ("backup", "status", "--json", *TARGET_FLAGS)
        return json.loads(run_lazypage(*arguments, environment=environment, check=True).stdout)

    for index, endpoint in enumerate(endpoints):
        endpoint.request_hook = lambda *request, index=index: handle_request(index, *request)
        command = [EXECUTABLE, "backup", "run", "--interval=2s", *TARGET_FLAGS]
        processes.append(subprocess.Popen(command, env=os.environ | build_environment(endpoint)))
        cleanup_stack.callback(processes[-1].kill)
        assert wait_until(lambda index=index: index in writer_indexes, 60)
    point_count = len(writer_indexes)
    assert wait_until(lambda: len(writer_indexes) >= point_count + 4, 60)
    stalled_indexes.add(writer_indexes[-1])
    if is_killed:
        processes[writer_indexes[-1]].kill()
    client.execute_remote("jobs", "INSERT INTO job VALUES (randomblob(50000))")
    get_json("gc", "jobs")
    commit_time = time.time()
    is_backed_up = wait_until(lambda: read_status()["lag_s"] < time.time() - commit_time - 5, 120)
    check_result(name, is_backed_up, f"lag {read_status()['lag_s']} s")
    for process in processes:
        process.kill()


assert Deployment().start_machines("--bootstrap")
client = lazypage.Client()
client.create_volume("jobs")
client.execute_remote("jobs", "CREATE TABLE job(photo)")
run_scenario("control: the active process is killed", is_killed=True)
run_scenario("the uploads of the active process stall", is_killed=False)
exit_with_status()
