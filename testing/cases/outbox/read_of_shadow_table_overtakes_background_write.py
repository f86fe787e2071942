"""Input: offline, a device inserts a photo with background=True. A trigger indexes its caption. The
next write counts the indexed rows in the FTS5 shadow table `search_docsize`.
Expected: the writes commit in order (P7.4, C12, K261).
Fault: the second overtakes the first, and stores the old count or conflicts with it.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, value); INSERT INTO job VALUES (1, NULL);
    CREATE TABLE photo(id INTEGER PRIMARY KEY, caption, content BLOB);
    CREATE VIRTUAL TABLE search USING fts5(caption);
    CREATE TRIGGER index_photo AFTER INSERT ON photo BEGIN
        INSERT INTO search VALUES (NEW.caption);
    END;
    INSERT INTO photo VALUES (1, 'pump', x'00');"""
QUERY = "SELECT value FROM job"
SHADOW_QUERY = "SELECT count(*) FROM search_docsize"

cluster = Cluster()


def check_write_order(name: str, subquery: str, mode: str, is_background: bool = True) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    insert = "INSERT INTO photo(caption, content) VALUES ('valve', ?)"
    device.execute(insert, (os.urandom(200_000),), mode=mode, background=is_background)
    device.execute(f"UPDATE job SET value = ({subquery})", mode=mode)
    seen_rows = device.query(QUERY).rows
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, QUERY)
    actual = f"seen {seen_rows}, committed {rows}, {len(refusals)} refusals"
    check_result(f"{name}, {mode}", rows == seen_rows and not refusals, actual)


for write_mode in ("script", "checked"):
    check_write_order("control: the table", "SELECT count(caption) FROM photo", write_mode)
    check_write_order("control: no background", SHADOW_QUERY, write_mode, False)
    check_write_order("a shadow table", SHADOW_QUERY, write_mode)
exit_with_status()
