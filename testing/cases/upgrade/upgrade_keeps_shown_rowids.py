"""Input: offline under release 0.1.0, a device inserts two jobs that return their rowids, updates
the first by its rowid, and then edits another table. Servers and device are upgraded.
Expected: (F4, K31) all commit with the shown rowids. If another device has taken the first rowid,
its job is unchanged, and the unrelated edit still commits.
Release 0.2.0: the first three are always refused.
"""

import lazypage
from support import capture_error, check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, mode = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as device:
    device.sync()
    device.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, name, status DEFAULT 'open')")
    device.execute("CREATE TABLE part(stock); INSERT INTO part VALUES (0)")
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    sql = "INSERT INTO job(name) VALUES (?) RETURNING id"
    rowids = [device.execute(sql, (name,), mode="checked").rows[0][0] for name in "ab"]
    assert rowids == [1, 2], rowids
    device.execute("UPDATE job SET status = 'done' WHERE id = ?", (rowids[0],), mode=mode)
    device.execute("UPDATE part SET stock = 70", mode=mode)
"""
RUNS = [(mode, has_rival) for mode in ("checked", "script") for has_rival in (False, True)]

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for index, (mode, _) in enumerate(RUNS):
    run_release_program(DEVICE_PROGRAM, f"v{index}", deployment.directory / f"v{index}", mode)
deployment.upgrade_servers()
for index, (mode, has_rival) in enumerate(RUNS):
    volume = f"v{index}"
    if has_rival:
        deployment.run_sql(volume, "INSERT INTO job(id, name) VALUES (1, 'other')")
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
        if has_rival:
            capture_error(replica.force_write, replica.sync().conflicts[-1].transaction_id)
            replica.sync()
    rows = [deployment.run_sql(volume, f"SELECT * FROM {table}") for table in ("job", "part")]
    jobs = [[1, "other", "open"]] if has_rival else [[1, "a", "done"], [2, "b", "open"]]
    is_correct = rows == [jobs, [[70]]] and len(refusals) == (3 if has_rival else 0)
    check_result(f"{mode}, has_rival={has_rival}", is_correct, (rows, refusals))
exit_with_status()
