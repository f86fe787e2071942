"""Input: an application has replaced `lower`, which a CHECK constraint of `customer` calls. It queues an offline COMMIT for
`job`, and one for `customer` or none in the control. Another device commits to a third table, so both are refused.
The application keeps mine, retries or forces the first one.
Expected (E8): with no listed row, each of these calls stores the edit of `job`.
Fault: each fails with "it needs the application's own function lower", although the COMMIT was accepted for the outbox.
The check covers every script of the outbox, and also functions whose results are not stored.
"""

import contextlib
import itertools
import json

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open');
    CREATE TABLE customer(id INTEGER PRIMARY KEY, email CHECK (email = lower(email)));
    CREATE TABLE log(entry);"""

cluster = Cluster("--shards", 1)
for has_customer, action in itertools.product((False, True), ("mine", "retry", "force")):
    volume = cluster.create_volume(SETUP_SQL)
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as connection:
        connection.create_function("lower", 1, str.lower, deterministic=True)
        connection.execute("PRAGMA integrity_check").fetchall()
        connection.execute("SELECT lazypage_set_offline(1)")
        connection.execute("UPDATE job SET status = 'done' WHERE id = 1")
        if has_customer:
            connection.execute("INSERT INTO customer(email) VALUES ('ann@example.org')")
        cluster.client.execute_remote(volume, "INSERT INTO log VALUES (1)")
        connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
        conflict = json.loads(connection.execute("SELECT lazypage_conflicts()").fetchone()[0])[0]
        write = json.loads(connection.execute("SELECT lazypage_outbox()").fetchone()[0])[0]
        if action == "mine":
            call = ("SELECT lazypage_resolve(?, 'mine')", [conflict["token"]])
        else:
            call = ("SELECT lazypage_retry(?, ?)", [write["transaction_id"], action == "force"])
        _, error = capture_error(connection.execute, *call)
        connection.execute("SELECT lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    name = "a queued customer" if has_customer else "control: only the job"
    check_result(f"{name}, {action}", rows == [("done",)], (rows, error))
exit_with_status()
