"""Input: another device commits as fast as it can. An administrator runs Django's migrations, and DB-API
transactions that begin with a schema change or have `reserve`. One of those then stops without a commit.
Expected: each migration commits at its first attempt, and sees every row. The other device loses no write,
and continues beside the transaction that has stopped.
"""

import threading
import time

import django
from django.conf import settings
from django.core.management import call_command

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, wait_until

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE position(value)")
stop_event, acknowledged_lsns = threading.Event(), []


def commit_positions():
    while not stop_event.is_set():
        acknowledged_lsns.append(
            cluster.client.execute_remote(volume, "INSERT INTO position(value) VALUES (1)").lsn
        )


def wait_for_other_commits():
    goal = len(acknowledged_lsns) + 3
    return wait_until(lambda: len(acknowledged_lsns) >= goal, 60)


def run_transaction(connection, *statements):
    for sql in statements:
        connection.execute(sql)
        time.sleep(0.2)
    return capture_error(connection.commit)[1]


writer = threading.Thread(target=commit_positions, daemon=True)
writer.start()

connection = lazypage.connect(volume, cluster.create_path())
connection.execute("UPDATE position SET value = 2")
wait_for_other_commits()
error = run_transaction(connection)
check_result(
    "control: other transactions are stale", error and error.kind == "StaleSnapshot", error
)

connection.execute("SELECT name FROM sqlite_schema").fetchall()
error = run_transaction(
    connection, "CREATE TABLE copy AS SELECT * FROM position", "DELETE FROM position"
)
check_result("a schema change reserves", error is None, error)

reserving = lazypage.connect(volume, cluster.create_path(), reserve=True)
error = run_transaction(
    reserving, "INSERT INTO copy SELECT * FROM position", "DELETE FROM position"
)
check_result("`reserve` reserves", error is None, error)

connection.execute("ALTER TABLE position ADD abandoned")
check_result(
    "other writers continue beside an idle transaction",
    wait_for_other_commits(),
    len(acknowledged_lsns),
)
error = run_transaction(connection)
check_result("that transaction is stale", error and error.kind == "StaleSnapshot", error)

options = {"replica": str(cluster.create_path()), "reserve": True}
settings.configure(
    DATABASES={"default": {"ENGINE": "lazypage.django", "NAME": volume, "OPTIONS": options}},
    INSTALLED_APPS=[
        "django.contrib.contenttypes",
        "django.contrib.auth",
        "django.contrib.sessions",
    ],
)
django.setup()
call_command("migrate", verbosity=0)
call_command("migrate", check_unapplied=True)

stop_event.set()
writer.join(60)
sql = "SELECT (SELECT count(*) FROM position) + (SELECT count(*) FROM copy), (SELECT count(*) > 10 FROM django_migrations)"
rows = cluster.read_exported_rows(volume, sql)
check_result(
    "each write is stored once, and Django has migrated",
    rows == [(len(acknowledged_lsns), 1)],
    rows,
)
exit_with_status()
