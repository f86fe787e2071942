"""Input: an offline device copies a checklist with INSERT ... SELECT in `script` mode. It reads the new
rows, and marks "pump" as done by its rowid in a `checked` write. Another device has meanwhile removed
"pump" from the template.
Expected: a rowid that the device has shown is final, so the `checked` write changes "pump" or is
refused (W17, P8.2, P9.1).
bb9feb3: "valve" commits with the rowid of "pump", and is marked as done. The sync reports no conflict.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE template(name);
    CREATE TABLE task(id INTEGER PRIMARY KEY, name, is_done DEFAULT 0);
    INSERT INTO template VALUES ('pump'), ('valve'), ('filter');"""

cluster = Cluster()
for name, removed_name in (
    ("control, the last row is removed", "filter"),
    ("the first one", "pump"),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("INSERT INTO task(name) SELECT name FROM template", mode="script")
    (row,) = device.query("SELECT id FROM task WHERE name = 'pump'").rows
    device.execute("UPDATE task SET is_done = 1 WHERE id = ?", row, mode="checked")
    cluster.open_replica(volume).execute("DELETE FROM template WHERE name = ?", (removed_name,))
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done")
    expected_rows = [] if refusals and removed_name == "pump" else [("pump",)]
    check_result(name, rows == expected_rows, f"done {rows}, refusals {refusals}")
exit_with_status()
