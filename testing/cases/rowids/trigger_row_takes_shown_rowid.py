"""K335.
Input: a device queues a `script` INSERT of three rows, reads the rowid of the second, and queues
an UPDATE of it. Another device changes whether a trigger inserts one more row into that table.
Expected: (W17, P7.4) the UPDATE reaches the row that was shown, or is refused.
Fault: another row takes the shown rowid, and the UPDATE commits on it.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

TABLES_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, is_urgent);
    CREATE TABLE task(id INTEGER PRIMARY KEY, job_id, name, status);
    INSERT INTO job VALUES (1, 0), (2, 0);"""
TRIGGER_SQL = """CREATE TRIGGER add_call AFTER INSERT ON task
    WHEN (SELECT is_urgent FROM job WHERE id = new.job_id)
    BEGIN INSERT INTO task(job_id, name) VALUES (new.job_id, 'call'); END;"""
URGENT_SQL = "UPDATE job SET is_urgent = 1 WHERE id = 1"
cluster = Cluster("--shards", 1)


def run_scenario(name: str, setup_sql: str, concurrent_sql: str, update_mode: str) -> None:
    volume = cluster.create_volume(TABLES_SQL + setup_sql)
    device_a, device_b = (cluster.open_resident_replica(volume) for _ in range(2))
    device_a.set_offline(True)
    insert_sql = "INSERT INTO task(job_id, name) VALUES (1, 'inspect'), (2, 'repair'), (2, 'bill')"
    device_a.execute(insert_sql, mode="script")
    (key,) = device_a.query("SELECT id FROM task WHERE name = 'repair'").rows
    device_a.execute("UPDATE task SET status = 'done' WHERE id = ?", key, mode=update_mode)
    device_b.execute(concurrent_sql)
    refusals = upload_outbox(device_a)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE status = 'done'")
    is_correct = rows == ([] if refusals else [("repair",)])
    check_result(f"{name}, {update_mode} UPDATE", is_correct, (rows, refusals))


for mode in ("script", "checked"):
    run_scenario("control: no trigger", "", URGENT_SQL, mode)
    run_scenario("an existing trigger fires", TRIGGER_SQL, URGENT_SQL, mode)
    run_scenario("a new trigger fires", "", TRIGGER_SQL + URGENT_SQL, mode)
    routine_sql = "UPDATE job SET is_urgent = 0"
    run_scenario("it fires only on the device", TRIGGER_SQL + URGENT_SQL, routine_sql, mode)
exit_with_status()
