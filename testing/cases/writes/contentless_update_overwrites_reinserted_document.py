"""Input: an offline device updates the only document of an FTS5 table with `contentless_delete`. Another device deletes it,
runs `optimize` (except in the control), and inserts another document with that rowid.
Expected: the UPDATE is refused (W8, P8.2, P8.3). Without the other device's writes, it commits.
bb9feb3: after `optimize`, it commits and overwrites the other device's document.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

cluster = Cluster()
for name, has_concurrent_write, is_optimized in (
    ("control, no concurrent write", False, False),
    ("control, not optimized", True, False),
    ("optimized", True, True),
):
    other_device = cluster.open_replica(volume := cluster.create_volume("CREATE TABLE job(name)"))
    other_device.execute(
        "CREATE VIRTUAL TABLE document USING fts5(body, content='', contentless_delete=1)"
    )
    other_device.execute("INSERT INTO document(rowid, body) VALUES (1, 'old')")
    device = cluster.open_resident_replica(volume)
    device.queue_script("UPDATE document SET body = 'mine' WHERE rowid = 1")
    if has_concurrent_write:
        other_device.execute("DELETE FROM document WHERE rowid = 1")
        if is_optimized:
            other_device.execute("INSERT INTO document(document) VALUES ('optimize')")
        other_device.execute("INSERT INTO document(rowid, body) VALUES (1, 'theirs')")
    refusal_count = len(upload_outbox(device))
    expected_word, expected_refusal_count = ("theirs", 1) if has_concurrent_write else ("mine", 0)
    rows = cluster.read_committed_rows(volume, f"SELECT rowid FROM document('{expected_word}')")
    is_correct = rows == [(1,)] and refusal_count == expected_refusal_count
    check_result(name, is_correct, f"matches of '{expected_word}' {rows}, {refusal_count} refusals")
exit_with_status()
