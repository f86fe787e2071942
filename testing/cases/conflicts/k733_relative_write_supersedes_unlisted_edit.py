"""Input: a device's write of a status and a report is refused for the status alone. The device then commits a write that
does not choose a report: an update with `coalesce(?, report)` and NULL, a `replace` that matches nothing, or an append.
It keeps mine. In the control, the newer write does not name the column.
Expected: the report is committed, as in release 0.4.0, or the conflict lists it. A resolution discards only what its
conflict lists.
Fault: the newer write counts as superseding the report. The conflict shows the committed text as mine, and mine drops
the report, which was in conflict with no other device.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, report TEXT, hours INT);
    INSERT INTO job VALUES (1, 'open', '', 0);"""
REPORT = "valve replaced"
NEWER_WRITES = {
    "control: another column": "UPDATE job SET hours = 3 WHERE id = 1",
    "coalesce": "UPDATE job SET hours = 3, report = coalesce(NULL, report) WHERE id = 1",
    "replace": "UPDATE job SET report = replace(report, 'Acme', 'Revel')",
    "append": "UPDATE job SET report = report || ' (signed)' WHERE id = 1",
}

cluster = Cluster("--shards", 1)
for name, newer_sql in NEWER_WRITES.items():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(f"UPDATE job SET status = 'done', report = '{REPORT}' WHERE id = 1")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    assert len(upload_outbox(device)) == 1
    device.execute(newer_sql, mode="checked")
    [conflict] = device.list_conflicts()
    listed = [(it.name, it.mine) for row in conflict.rows for it in row.columns]
    device.resolve_conflict(conflict, "mine")
    assert not upload_outbox(device)
    [(report,)] = cluster.read_committed_rows(volume, "SELECT report FROM job")
    is_correct = REPORT in report or ("report", REPORT) in listed
    check_result(name, is_correct, f"the report is {report!r}, listed as mine: {listed}")
exit_with_status()
