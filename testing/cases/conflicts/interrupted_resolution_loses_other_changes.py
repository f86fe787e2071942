"""Input: a device queues three writes, each of which sets one job's status and inserts a note. Another device sets the
status that the second write sets. `outbox resolve --keep theirs` is killed, or gets ENOSPC, at its n-th `pwrite64`. The
application then syncs, and keeps theirs for each conflict that is still listed. The control is not interrupted.
Expected: all three notes commit, since a resolution keeps the other changes of its writes (W20, P7.2, C16).
bb9feb3: the writes are replaced one at a time. If only the third is not reached, both its rows are then listed as
`failed`, so keeping theirs discards it with its note.
Requires strace.
"""

import subprocess

from support import EXECUTABLE, Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    CREATE TABLE note(body);
    INSERT INTO job VALUES (1, 'open');"""
STATUSES = ["accepted", "started", "done"]
MAX_CALL_INDEX, MAX_RESOLUTION_ROUND_COUNT = 8, 4
cluster = Cluster()


def run_resolution(injection):
    """Returns the committed notes, the row causes listed after the command, and whether it was interrupted."""
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    with (
        cluster.client.open_replica(volume, directory) as device,
        cluster.open_replica(volume) as other_device,
    ):
        device.sync_and_query("PRAGMA integrity_check")
        for status in STATUSES:
            device.queue_script(
                f"UPDATE job SET status = '{status}' WHERE id = 1; INSERT INTO note VALUES ('{status}')"
            )
        other_device.execute("UPDATE job SET status = 'started'")
        upload_outbox(device)
        token = device.list_conflicts()[0].token
    prefix = (
        ["strace", "-f", "-e", "trace=pwrite64", "-e", f"inject=pwrite64:{injection}"]
        if injection
        else []
    )
    command = [
        EXECUTABLE,
        "outbox",
        "resolve",
        volume,
        token,
        "--replica",
        directory,
        "--keep",
        "theirs",
    ]
    trace = subprocess.run(prefix + command, capture_output=True).stderr
    is_interrupted = b"(INJECTED)" in trace or b"killed by SIGKILL" in trace
    causes = []
    with cluster.client.open_replica(volume, directory) as device:
        for _ in range(MAX_RESOLUTION_ROUND_COUNT):
            device.sync()
            for conflict in device.list_conflicts()[:1]:
                causes.append([row.cause for row in conflict.rows])
                device.resolve_conflict(conflict, "theirs")
    return (
        [body for (body,) in cluster.read_committed_rows(volume, "SELECT body FROM note")],
        causes,
        is_interrupted,
    )


faults = [
    f"{it}:when={index}"
    for it in ("signal=KILL", "error=ENOSPC")
    for index in range(1, MAX_CALL_INDEX + 1)
]
interrupted_count = 0
for injection in [None, *faults]:
    notes, causes, is_interrupted = run_resolution(injection)
    interrupted_count += is_interrupted
    check_result(
        injection or "control", sorted(notes) == sorted(STATUSES), f"notes {notes}, listed {causes}"
    )
check_result("control: at least one run is interrupted", interrupted_count > 0, interrupted_count)
exit_with_status()
