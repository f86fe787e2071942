"""Input: an offline `strict` write inserts a job, whose trigger inserts a row of `activities`. The
device reads that rowid, and a later write stores it in `note.activity_id`. Another device's job
takes the same rowids. The application keeps mine, or discards the job and forces the note.
Expected: the other device's activity gets no note, as at 3c1cac0 (W14, W20, W23).
Fault: the SQL lacks the word `activitie`, so since K269 the rowid is not void. In `script` mode,
a declared foreign key does not count either.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title);
    CREATE TABLE {table}(id INTEGER PRIMARY KEY, title);
    CREATE TABLE note(id INTEGER PRIMARY KEY, activity_id {constraint}, body);
    CREATE TRIGGER add_activity AFTER INSERT ON job
        BEGIN INSERT INTO {table}(title) VALUES (new.title); END;
    INSERT INTO {table} VALUES (39, 'old');"""

cluster = Cluster()


def check_other_row(table: str, has_foreign_key: bool, mode: str, is_forced: bool) -> None:
    constraint = f"REFERENCES {table}" if has_foreign_key else ""
    volume = cluster.create_volume(SETUP_SQL.format(table=table, constraint=constraint))
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    insert = device.execute("INSERT INTO job(title) VALUES ('mine')", mode="strict")
    (key,) = device.query(f"SELECT id FROM {table} WHERE title = 'mine'").rows
    device.execute("INSERT INTO note(activity_id, body) VALUES (?, 'mine')", key, mode=mode)
    cluster.open_replica(volume).execute("INSERT INTO job(title) VALUES ('theirs')", mode="strict")
    upload_outbox(device)
    if is_forced:
        device.discard_write(insert.transaction_id)
        for write in device.sync().conflicts:
            capture_error(device.force_write, write.transaction_id)
    else:
        for conflict in device.list_conflicts():
            capture_error(device.resolve_conflict, conflict, "mine")
    device.sync()
    query = f"SELECT title, body FROM {table} JOIN note ON activity_id = {table}.id"
    rows = cluster.read_committed_rows(volume, query)
    prefix = "control: " if table == "activity" else ""
    name = f"{prefix}{table}, {has_foreign_key=}, {mode}, {is_forced=}"
    check_result(name, ("theirs", "mine") not in rows, rows)


for table_name in ("activity", "activities"):
    for uses_force in (False, True):
        check_other_row(table_name, True, "script", uses_force)
        check_other_row(table_name, False, "checked", uses_force)
exit_with_status()
