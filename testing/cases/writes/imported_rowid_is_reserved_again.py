"""Input: a device inserts many rows, whose rowids run ahead of the clock. The volume is exported and
imported. An offline device edits one row. Another device, with the first one's rowid slot, deletes all
rows and inserts as many new ones.
Expected: (P8.2) the edit does not change a new row.
Fault: the imported volume takes each slot's first rowids for new ones.
"""

from support import Cluster, build_series, check_result, exit_with_status, get_json

cluster = Cluster()
for name, is_imported in (("control: the same volume", False), ("an imported volume", True)):
    insert_sql = f"{build_series(8000)} INSERT INTO job(customer) SELECT ? FROM series"
    volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, customer, note)")
    cluster.open_resident_replica(volume).execute(insert_sql, ("Adams",), mode="checked")
    [(rowid,)] = cluster.read_committed_rows(volume, "SELECT max(id) FROM job")
    if is_imported:
        get_json("export", volume, path := cluster.create_path())
        get_json("import", path, volume := f"{volume}-copy")
    # The new volume gives its slots in the same order.
    writers = [cluster.open_resident_replica(volume) for _ in range(3)]
    editor = cluster.open_resident_replica(volume)
    editor.set_offline(True)
    editor.execute("UPDATE job SET note = 'for Adams' WHERE id = ?", (rowid,))
    writers[0].execute("DELETE FROM job", mode="script")
    for writer in writers:
        writer.sync()
        writer.execute(insert_sql, ("Baker",), mode="checked")
    editor.set_offline(False)
    editor.sync()
    rows = cluster.read_committed_rows(volume, "SELECT customer FROM job WHERE note NOTNULL")
    check_result(name, not rows, rows)
exit_with_status()
