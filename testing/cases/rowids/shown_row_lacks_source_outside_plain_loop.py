"""Input: an offline `script` write makes a task from each active template, and the device reads the
rowid of the task 'pump'. Another device activates 'valve' instead of 'pump'. The first one updates
the task with that rowid.
Expected: the UPDATE does not change the task 'valve' (W17, K63).
Fault: it does, without an error. insert_source.c finds no source row in the caller of a trigger, in
a recursive query, or in a lookup without a loop.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE template(id INTEGER PRIMARY KEY, name, is_active, is_urgent, use_count);
    CREATE INDEX by_active ON template(is_active);
    CREATE INDEX by_urgent ON template(is_urgent);
    INSERT INTO template VALUES (1, 'pump', 1, 0, 0), (2, 'valve', 0, 0, 0), (3, 'wheel', 1, 0, 0);
    CREATE TABLE task(id INTEGER PRIMARY KEY, name, is_done);
    CREATE TABLE job(name);
    CREATE TRIGGER copy_job AFTER INSERT ON job
        BEGIN INSERT INTO task(name) VALUES (new.name); END;
    CREATE TRIGGER copy_used AFTER UPDATE OF use_count ON template
        BEGIN INSERT INTO task(name) VALUES (new.name); END;
    CREATE TRIGGER copy_deleted AFTER DELETE ON template
        BEGIN INSERT INTO task(name) VALUES (old.name); END;"""
COPY_SQL = "INSERT INTO task(name) SELECT name FROM template WHERE"
RECURSIVE_SQL = """INSERT INTO task(name) WITH RECURSIVE item(id, name) AS (
    SELECT id, name FROM template WHERE is_active = 1 UNION ALL
    SELECT template.id, template.name FROM template JOIN item ON template.id = item.id + 10
    ) SELECT name FROM item"""

cluster = Cluster()


def check_update(name: str, sql: str, is_queued: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(sql, mode="script")
    (key,) = device.query("SELECT id FROM task WHERE name = 'pump'").rows
    cluster.open_replica(volume).execute("UPDATE template SET is_active = id > 1")
    refusals = [] if is_queued else upload_outbox(device)
    update_sql = "UPDATE task SET is_done = 'yes' WHERE id = ?"
    _, error = capture_error(device.execute, update_sql, key, mode="script")
    refusals += upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done = 'yes'")
    actual = f"changed {rows}, error {error!r:.40}, {len(refusals)} refusals"
    check_result(f"{name}, {is_queued=}", not rows, actual)


for label, write_sql in (
    ("control: one loop", f"{COPY_SQL} is_active = 1"),
    ("OR of two indexes", f"{COPY_SQL} is_active = 1 OR is_urgent = 1"),
    ("INSERT trigger", "INSERT INTO job SELECT name FROM template WHERE is_active = 1"),
    ("UPDATE trigger", "UPDATE template SET use_count = use_count + 1 WHERE is_active = 1"),
    ("DELETE trigger", "DELETE FROM template WHERE is_active = 1"),
    ("recursive query", RECURSIVE_SQL),
    ("lookup", f"{COPY_SQL} id = (SELECT min(id) FROM template WHERE is_active = 1)"),
):
    for is_update_queued in (True, False):
        check_update(label, write_sql, is_update_queued)
exit_with_status()
