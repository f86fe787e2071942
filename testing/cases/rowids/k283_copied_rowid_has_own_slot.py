"""K283, the part that remains.
Input: rows are stored under rowids ahead of the clock, with the slot of one of the volume's devices.
An offline device edits one. The rows are deleted, and the first device inserts many new ones.
Expected: (P8.2) the edit does not change a new row.
Fault: a slot's rowids above its highest reserved one are taken for new.
"""

from support import Cluster, build_series, check_result, exit_with_status, upload_outbox

BLOCK_SIZE = 1 << 20
cluster = Cluster()
for name, slot_offset in (("control: another slot", 16), ("the same slot", 0)):
    volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, customer, note)")
    writer = cluster.open_resident_replica(volume)
    writer.execute("INSERT INTO job(customer) VALUES ('first')", mode="checked")
    [(rowid,)] = cluster.read_committed_rows(volume, "SELECT id FROM job")
    rowid += 900 * BLOCK_SIZE + slot_offset
    loader = cluster.open_resident_replica(volume)
    loader.execute("INSERT INTO job VALUES (?, 'Adams', NULL)", (rowid,))
    editor = cluster.open_resident_replica(volume)
    editor.set_offline(True)
    editor.execute("UPDATE job SET note = 'for Adams' WHERE id = ?", (rowid,))
    loader.execute("DELETE FROM job", mode="script")
    writer.sync()
    sql = f"{build_series(8000)} INSERT INTO job(customer) SELECT 'Baker' FROM series"
    writer.execute(sql, mode="checked")
    upload_outbox(editor)
    rows = cluster.read_committed_rows(volume, "SELECT customer FROM job WHERE note NOTNULL")
    check_result(name, not rows, rows)
exit_with_status()
