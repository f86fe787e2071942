"""K289.
Input: a queued `script` write copies the drafts, of which its device has none, and then inserts a
last row. Another device adds a draft.
Expected: (W17) the last row keeps the rowid that was shown. A copy that only the server inserts gets
a higher one, as docs/reference/write-modes.md states.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

DRAFT_SQL = "INSERT INTO draft VALUES ('copy')"
INSERT_SQL = "INSERT INTO job SELECT name FROM draft; INSERT INTO job VALUES ('last')"
LAST_ROWID_SQL = "SELECT rowid FROM job WHERE name = 'last'"

cluster = Cluster("--shards", 1)
for name, is_draft_known in (("control: a known draft", True), ("a new draft", False)):
    volume = cluster.create_volume("CREATE TABLE draft(name); CREATE TABLE job(name)")
    device = cluster.open_resident_replica(volume)
    if is_draft_known:
        device.execute(DRAFT_SQL)
    device.set_offline(True)
    device.execute(INSERT_SQL, mode="script")
    shown_rows = device.query(LAST_ROWID_SQL).rows
    if not is_draft_known:
        cluster.open_replica(volume).execute(DRAFT_SQL)
    assert not upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM job ORDER BY rowid")
    check_result(name, rows == sorted([("copy",), ("last",)], reverse=not is_draft_known), rows)
    rows = cluster.read_committed_rows(volume, LAST_ROWID_SQL)
    check_result(f"{name}: the shown rowid", rows == shown_rows, rows)
exit_with_status()
