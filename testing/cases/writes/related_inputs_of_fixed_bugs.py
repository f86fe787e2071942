"""Input: further instances of the classes in ROOT_CAUSES.md, each with a control.
Expected: see the docstring of each function. In a control, the write or resolution must succeed,
except in `check_native_rowid`.
bb9feb3: every check that is no control fails.
"""

import os

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

cluster = Cluster()


def check_overtaking(name, later_sql, is_background):
    """A write that reads the change of a background write commits after it (P7.4, C12)."""
    volume = cluster.create_volume(
        JOBS_SQL + "CREATE VIEW shot AS SELECT * FROM job WHERE status = 'shot';"
    )
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    sql = "UPDATE job SET status = 'shot', detail = ? WHERE id = 7"
    device.execute(sql, (os.urandom(200_000),), background=is_background)
    device.execute(later_sql, mode="script")
    query = "SELECT id, owner FROM job WHERE owner IS NOT NULL"
    shown = device.query(query).rows
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, query)
    check_result(name, rows == shown, f"shown {shown}, committed {rows}, refusals {refusals}")


def check_native_rowid(name, insert_sql):
    """A write that names the rowid of a discarded `strict` insert reaches no other row (W23)."""
    volume = cluster.create_volume("""
        CREATE TABLE job(id INTEGER PRIMARY KEY, owner); CREATE TABLE note(job_id);
        CREATE VIEW new_job AS SELECT owner FROM job;
        CREATE TRIGGER add_job INSTEAD OF INSERT ON new_job
        BEGIN INSERT INTO job(owner) VALUES (new.owner); END;""")
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    first = device.execute(insert_sql, mode="strict")
    second = device.execute(
        "INSERT INTO note VALUES (?)", device.query("SELECT id FROM job").rows[0]
    )
    cluster.open_replica(volume).execute("INSERT INTO job(owner) VALUES ('theirs')")
    upload_outbox(device)
    device.discard_write(first.transaction_id)
    capture_error(device.retry_write, second.transaction_id)
    upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT owner FROM note JOIN job ON id = job_id")
    check_result(name, not rows, f"owner of the note's job {rows}")


def check_shown_rowid(name, removed_name, is_forced):
    """A write by a shown rowid changes the shown row, or is refused (W17)."""
    volume = cluster.create_volume("""
        CREATE TABLE template(name); INSERT INTO template VALUES ('pump'), ('valve'), ('filter');
        CREATE TABLE task(id INTEGER PRIMARY KEY, name, is_done DEFAULT 0);""")
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    mode = "checked" if is_forced else "script"
    first = device.execute("INSERT INTO task(name) SELECT name FROM template", mode=mode)
    (row,) = device.query("SELECT id FROM task WHERE name = 'pump'").rows
    second = device.execute("UPDATE task SET is_done = 1 WHERE id = ?", row, mode=mode)
    cluster.open_replica(volume).execute("DELETE FROM template WHERE name = ?", (removed_name,))
    upload_outbox(device)
    if is_forced:
        device.force_write(first.transaction_id)
        upload_outbox(device)
        capture_error(device.retry_write, second.transaction_id)
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done")
    is_correct = rows == [("pump",)] or (not rows and not name.startswith("control"))
    check_result(name, is_correct, f"done {rows}, refusals {refusals}")


def check_per_row(name, resolutions):
    """`mine` for a listed row stores its value, or the resolution fails (W20)."""
    volume = cluster.create_volume("""
        CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open'), (2, 'open');
        CREATE VIEW all_job AS SELECT * FROM job;
        CREATE TRIGGER set_job INSTEAD OF UPDATE ON all_job
        BEGIN UPDATE job SET status = new.status WHERE id = old.id; END;""")
    device = cluster.open_resident_replica(volume)
    device.queue_script("UPDATE all_job SET status = 'mine'")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'theirs'")
    upload_outbox(device)
    (conflict,) = device.list_conflicts()
    error = capture_error(device.resolve_conflict, conflict, resolutions)[1]
    upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    is_correct = not name.startswith("control") if error else rows == [(it,) for it in resolutions]
    check_result(name, is_correct, f"{rows}, error {error}")


def check_trigger_rowids(name, other_sql):
    """A resolution keeps the rowids that a trigger's rows had on the device (W17)."""
    volume = cluster.create_volume("""
        CREATE TABLE job(id INTEGER PRIMARY KEY, status, owner); CREATE TABLE audit(job_id);
        INSERT INTO job(status) VALUES ('open'), ('open');
        CREATE TRIGGER add_audit AFTER UPDATE OF status ON job WHEN new.status = 'mine'
        BEGIN INSERT INTO audit VALUES (new.id); END;""")
    device, query = cluster.open_resident_replica(volume), "SELECT rowid FROM audit ORDER BY job_id"
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'mine'")
    shown = device.query(query).rows
    cluster.open_replica(volume).execute(other_sql)
    upload_outbox(device)
    for conflict in device.list_conflicts():
        capture_error(device.resolve_conflict, conflict, "mine")
    upload_outbox(device)
    rows = cluster.read_committed_rows(volume, query)
    is_correct = rows == shown if rows else not name.startswith("control")
    check_result(name, is_correct, f"shown {shown}, committed {rows}")


check_trigger_rowids("control: no conflict", "UPDATE job SET owner = 2 WHERE id = 1")
check_trigger_rowids("trigger rowids after mine", "UPDATE job SET status = 'theirs' WHERE id = 1")
WHERE_SQL = "UPDATE job SET owner = 1 WHERE status = 'shot' OR id = 1"
VIEW_SQL = "UPDATE job SET owner = (SELECT count(*) FROM shot) WHERE id = 1"
check_overtaking("control: foreground, WHERE", WHERE_SQL, False)
check_overtaking("control: foreground, view", VIEW_SQL, False)
check_overtaking("overtaking, WHERE", WHERE_SQL, True)
check_overtaking("overtaking, view", VIEW_SQL, True)
check_native_rowid("control: direct insert", "INSERT INTO job(owner) VALUES ('mine')")
check_native_rowid("insert by a trigger", "INSERT INTO new_job VALUES ('mine')")
for is_forced in (False, True):
    check_shown_rowid(f"control: last row removed, is_forced={is_forced}", "filter", is_forced)
    check_shown_rowid(f"first row removed, is_forced={is_forced}", "pump", is_forced)
check_per_row("control: mine, mine", ["mine", "mine"])
check_per_row("mine, theirs", ["mine", "theirs"])
exit_with_status()
