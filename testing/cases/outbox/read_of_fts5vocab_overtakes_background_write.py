"""Input: offline, a device inserts a 200 KB photo with background=True. A trigger indexes its
caption. The next write reads an `fts5vocab` table over that index. No other device writes.
Expected: (P7.4, C12) the first write changes what the second reads, so they commit in order.
3c1cac0: the second write overtakes the first. In `script` mode both are acknowledged, and the
stored words lack the caption. In `checked` mode the device conflicts with itself.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, value); INSERT INTO job VALUES (1, NULL);
    CREATE TABLE photo(id INTEGER PRIMARY KEY, caption, content BLOB);
    CREATE VIRTUAL TABLE search USING fts5(caption);
    CREATE VIRTUAL TABLE word USING fts5vocab(search, row);
    CREATE TRIGGER index_photo AFTER INSERT ON photo BEGIN
        INSERT INTO search VALUES (NEW.caption);
    END;
    INSERT INTO photo VALUES (1, 'pump', x'00');"""
QUERY = "SELECT value FROM job"
VOCABULARY_QUERY = "SELECT group_concat(term) FROM word"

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
    check_write_order("control: no background", VOCABULARY_QUERY, write_mode, False)
    check_write_order("fts5vocab", VOCABULARY_QUERY, write_mode)
exit_with_status()
