"""Input: a tablet completes an item of today's checklist offline. A nightly job empties the checklist and fills it
again through remote SQL. The servers have no completed item, so the new rows have the bytes of the old ones.
Expected (P8.2): the queued edit conflicts, because an insert has given its rowid to another row. It does if the
job runs in `strict` mode, or also changes another row.
Fault: a script that changes no page gets the outcome `Unchanged`, without a key list. So the edit, or one that is
based on a read token, completes an item of the new checklist.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE item(id INTEGER PRIMARY KEY, title TEXT, is_done INTEGER DEFAULT 0);
    CREATE TABLE log(entry);
    INSERT INTO item(title) VALUES ('brakes'), ('lights');"""
RESET_SQL = "DELETE FROM item; INSERT INTO item(title) VALUES ('brakes'), ('lights')"
EDIT_SQL = "UPDATE item SET is_done = 1 WHERE id = 2"

cluster = Cluster()


def check_edit(name: str, reset_sql: str, is_remote: bool, uses_token: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
    token = tablet.query("SELECT * FROM item").read_token
    if not uses_token:
        tablet.queue_script(EDIT_SQL, mode="checked")
    if is_remote:
        lazypage.Client().execute_remote(volume, reset_sql)
    else:
        office.execute(reset_sql, mode="strict")
    is_refused = bool(upload_outbox(tablet))
    if uses_token:
        is_refused = bool(capture_error(tablet.execute, EDIT_SQL, based_on=token)[1])
    rows = cluster.read_committed_rows(volume, "SELECT title FROM item WHERE is_done")
    check_result(name, is_refused and not rows, f"is_refused {is_refused}, completed items {rows}")


for uses_token in (False, True):
    kind = "read token" if uses_token else "queued write"
    check_edit(f"control: a strict reset, {kind}", RESET_SQL, False, uses_token)
    logged_sql = f"{RESET_SQL}; INSERT INTO log VALUES (1)"
    check_edit(f"control: a remote reset that also logs, {kind}", logged_sql, True, uses_token)
    check_edit(f"a remote reset, {kind}", RESET_SQL, True, uses_token)
exit_with_status()
