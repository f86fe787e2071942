"""Input: one device, with all pages resident, queues a background insert of 200 KB. A later queued write stores
the row count of (control) that table, a view of it, a table that its trigger writes, or the FTS5 table that it wrote.
Expected: the later write waits, since it queries the background write's tables, and stores 1 (C12, P7.4).
bb9feb3: it commits first. A `script` write stores 0, although the device showed 1. A `checked` one is refused.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE photo(content);
    CREATE VIEW photo_view AS SELECT * FROM photo;
    CREATE TABLE audit(entry);
    CREATE TRIGGER audit_photo AFTER INSERT ON photo BEGIN INSERT INTO audit VALUES ('added'); END;
    CREATE VIRTUAL TABLE document USING fts5(body);
    CREATE TABLE report(row_count);"""
TABLE_PAIRS = [
    ("photo", "photo"),
    ("photo", "photo_view"),
    ("photo", "audit"),
    ("document", "document"),
]

cluster = Cluster()
for written_table, queried_table in TABLE_PAIRS:
    for mode in ("script", "checked"):
        device = cluster.open_resident_replica(volume := cluster.create_volume(SETUP_SQL))
        device.queue_script(
            f"INSERT INTO {written_table} VALUES (?)", (os.urandom(100_000).hex(),), background=True
        )
        device.queue_script(f"INSERT INTO report SELECT count(*) FROM {queried_table}", mode=mode)
        refusals = [text[:100] for text in upload_outbox(device)]
        rows = cluster.read_committed_rows(volume, "SELECT * FROM report")
        name = f"{'control: ' if queried_table == 'photo' else ''}{mode} query of {queried_table}"
        check_result(name, rows == [(1,)], f"stored {rows}, refusals {refusals}")
exit_with_status()
