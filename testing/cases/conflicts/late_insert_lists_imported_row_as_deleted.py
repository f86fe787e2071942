"""Input: in an imported volume, an offline device inserts 200 jobs. Another device then inserts two
jobs, and deletes the finished ones. The first device uploads. Two devices edit the remaining job.
No rowid is ever used twice.
Expected: edits of different columns both commit (W9). Edits of one column are listed as a change,
and `mine` commits (W19, W20).
Fault: both are refused, the job is listed as deleted, and `mine` fails. apply_commit in
core/src/script/rowid_history.rs takes the whole reserved range for reused, with the rows of all
other slots within it, if it starts at or below `highest_deleted_import`.
"""

import time

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    exit_with_status,
    upload_outbox,
)

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, customer, status, note);
    INSERT INTO job VALUES (1, 'Ames', 'done', NULL)"""
QUERY = "SELECT status, note FROM job WHERE customer = 'Bell'"
cluster = Cluster()

for prefix, is_imported in (("control: created volume", False), ("imported volume", True)):
    for column, expected in (
        ("note", ([], [("started", "mine")])),
        ("status", ([False], [("mine", None)])),
    ):
        if is_imported:
            volume = cluster.create_volume(SETUP_SQL)
        else:
            cluster.client.create_volume(volume := f"created-{column}")
            cluster.open_replica(volume).execute(SETUP_SQL)
        late_device, office = (cluster.open_resident_replica(volume) for _ in range(2))
        late_device.set_offline(True)
        late_device.execute(f"{build_series(200)} INSERT INTO job(customer) SELECT n FROM series")
        time.sleep(0.6)  # A rowid block lasts 250 ms.
        for values in (("Bell", "open"), ("Cole", "done")):
            office.execute("INSERT INTO job VALUES (NULL, ?, ?, NULL)", values, mode="checked")
        office.execute("DELETE FROM job WHERE status = 'done'", mode="checked")
        editor = cluster.open_resident_replica(volume)
        editor.set_offline(True)
        editor.execute(f"UPDATE job SET {column} = 'mine' WHERE customer = 'Bell'")
        upload_outbox(late_device)
        office.sync()
        office.execute("UPDATE job SET status = 'started' WHERE customer = 'Bell'", mode="checked")
        upload_outbox(editor)
        conflicts = editor.list_conflicts()
        deletion_flags = [row.is_deleted_by_them for it in conflicts for row in it.rows]
        errors = [capture_error(editor.resolve_conflict, it, "mine")[1] for it in conflicts]
        editor.sync()
        rows = cluster.read_committed_rows(volume, QUERY)
        actual = f"{deletion_flags=}, {rows=}, {errors=}"
        check_result(f"{prefix}, {column}", (deletion_flags, rows) == expected, actual)
exit_with_status()
