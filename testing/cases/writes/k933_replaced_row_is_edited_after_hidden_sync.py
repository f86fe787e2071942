"""Input: a device reads job 2. That job is deleted, and another job 2 with the same status is inserted. The device commits
70 unrelated writes, so that it syncs unrequested, or none in the control. It then edits or references job 2 in `checked` mode.
Expected: `Conflict` if another device has replaced the job, since this one has never read it. A repetition after a read commits.
Fault: the write commits on the new job.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title, status);
    CREATE TABLE part(job_id REFERENCES job);
    CREATE TABLE log(value);
    INSERT INTO job VALUES (1, 'pump', 'open'), (2, 'valve', 'open');"""
REPLACE_SQL = ["DELETE FROM job WHERE id = 2", "INSERT INTO job VALUES (2, 'seal', 'open')"]
RENAME_SQL = "UPDATE job SET title = 'seal' WHERE id = 2"
WRITES = ["UPDATE job SET status = 'done' WHERE id = 2", "INSERT INTO part VALUES (2)"]
EFFECT_QUERY = "SELECT 1 FROM job WHERE status = 'done' UNION ALL SELECT 1 FROM part"

cluster = Cluster("--shards", 1)
for replacer, write_count, sql in itertools.product(("other", "self", None), (0, 70), WRITES):
    name = f"replaced by {replacer}, {write_count} writes, {sql}"
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.query("SELECT * FROM job")
    for statement in REPLACE_SQL if replacer == "other" else [RENAME_SQL]:
        cluster.client.execute_remote(volume, statement)
    for statement in REPLACE_SQL if replacer == "self" else []:
        device.execute(statement, mode="script")
    for _ in range(write_count):
        device.execute("INSERT INTO log VALUES (1)", mode="checked")
    _, error = capture_error(device.execute, sql, mode="checked")
    if replacer == "other":
        rows = cluster.read_committed_rows(volume, EFFECT_QUERY)
        check_result(name, error and error.kind == "Conflict" and not rows, (rows, error))
        device.query("SELECT * FROM job")
        _, error = capture_error(device.execute, sql, mode="checked")
    rows = cluster.read_committed_rows(volume, EFFECT_QUERY)
    check_result(f"{name}: commits", not error and len(rows) == 1, (rows, error))
exit_with_status()
