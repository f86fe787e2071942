"""Input: an offline device copies a checklist in `script` mode, reads the key of "pump", and
deletes the row with that key. Another device has meanwhile removed "pump" from the template.
Expected: the DELETE removes "pump" or is refused; it never removes another row (W15, W17, P7.4).
Fault: "valve" commits with the key of "pump" and is deleted, without a report, if the key is a
random UNIQUE column, a random primary key used after the sync or as a blob literal, or the rowid of
a statement's only row.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

RANDOM_DEFAULT = "DEFAULT (lower(hex(randomblob(16))))"
ROWID_KEY = "key INTEGER PRIMARY KEY"
RANDOM_PRIMARY_KEY = f"key TEXT PRIMARY KEY {RANDOM_DEFAULT}"
RANDOM_UNIQUE_KEY = f"id INTEGER PRIMARY KEY, key TEXT UNIQUE {RANDOM_DEFAULT}"

cluster = Cluster()


def check_key(name: str, columns: str, is_delete_queued: bool = True, row_limit: int = 3) -> None:
    volume = cluster.create_volume(
        f"""CREATE TABLE template(name);
        CREATE TABLE task({columns}, name);
        INSERT INTO template VALUES ('pump'), ('valve'), ('filter');"""
    )
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    copy_sql = f"INSERT INTO task(name) SELECT name FROM template LIMIT {row_limit}"
    device.execute(copy_sql, mode="script")
    ((literal,),) = device.query("SELECT quote(key) FROM task WHERE name = 'pump'").rows
    cluster.open_replica(volume).execute("DELETE FROM template WHERE name = 'pump'")
    refusals = [] if is_delete_queued else upload_outbox(device)
    delete_sql = f"DELETE FROM task WHERE key = {literal}"
    _, error = capture_error(device.execute, delete_sql, mode="script")
    refusals += upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task")
    check_result(name, ("valve",) in rows, f"rows {rows}, error {error}, refusals {refusals}")


check_key("control: rowid", ROWID_KEY)
check_key("control: rowid after the sync", ROWID_KEY, is_delete_queued=False)
check_key("control: random primary key", RANDOM_PRIMARY_KEY)
check_key("random UNIQUE column", RANDOM_UNIQUE_KEY)
check_key("random primary key after the sync", RANDOM_PRIMARY_KEY, is_delete_queued=False)
check_key("blob literal", "key BLOB PRIMARY KEY DEFAULT (randomblob(16))")
check_key("rowid of the only row", ROWID_KEY, row_limit=1)
exit_with_status()
