"""Input: all nodes of a cluster with the volumes `first` and `second` are lost. One object of `second` is
missing, so `cluster rebuild` adopts `first`, names `second` and exits 1. The operator restores the object,
and repeats the three steps of "Rebuilding from object storage" in docs/operating/operations.md.
Expected: a rebuild that exits 0 has recovered every volume; otherwise it names each unrecovered one (O13,
O14). "Running it again prints the same list."
bb9feb3: the second rebuild reads only the checkpoint of the unfinished one. It exits 0 with no failure, and
`second` gives VolumeNotFound. A further run adopts `second`, but exits 1 and reports the live volume `first`
as not recovered, as does every later run.
"""

import json

from support import check_result, exit_with_status, get_json, start_s3_mock
from support.deployment import Deployment

VOLUMES = ("first", "second")


def replace_nodes(deployment):
    """Runs steps 1 and 2 of the rebuild."""
    deployment.stop_machines()
    deployment.move_node_directories()
    for machine_id in deployment.base_ports:
        deployment.start_machine(machine_id, "--bootstrap")


def run_rebuild(deployment):
    """Returns the exit code, the names of the recovered volumes, and those under `failures`."""
    result = deployment.run_client("cluster", "rebuild", "--old-cluster-is-stopped", "--json")
    report = json.loads(result.stdout)
    names = sorted(volume["name"] for volume in report.get("volumes", []))
    return result.returncode, names, [failure["volume"] for failure in report.get("failures", [])]


def check_repeated_rebuild(label, repeats_all_steps):
    s3_mock = start_s3_mock()
    deployment = Deployment(s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    for volume in VOLUMES:
        get_json("volume", "create", volume)
        assert deployment.run_sql(volume, "CREATE TABLE job(id); INSERT INTO job VALUES (7)") == []
        get_json("gc", volume)
    replace_nodes(deployment)
    object_name = max(name for name in list(s3_mock.objects) if "/layers/" in name)
    content = s3_mock.objects.pop(object_name)
    exit_code, _, failures = run_rebuild(deployment)
    assert (exit_code, failures) == (1, ["second"]), (exit_code, failures)

    s3_mock.objects[object_name] = content
    if repeats_all_steps:
        replace_nodes(deployment)
    report = run_rebuild(deployment)
    rows = [deployment.run_sql(volume, "SELECT * FROM job") for volume in VOLUMES]
    is_recovered = rows == [[[7]]] * len(VOLUMES)
    if not repeats_all_steps:
        check_result(
            f"{label}: the rebuild succeeds", report[0] == 0 and is_recovered, (report, rows)
        )
    is_correct = report[0] != 0 or is_recovered
    check_result(
        f"{label}: exit 0 means that every volume is recovered", is_correct, (report, rows)
    )
    next_report = run_rebuild(deployment)
    check_result(
        f"{label}: a further run gives the same report", next_report == report, next_report
    )
    deployment.kill_machines()


check_repeated_rebuild("control, only step 3 is repeated", repeats_all_steps=False)
check_repeated_rebuild("all steps are repeated", repeats_all_steps=True)
exit_with_status()
