"""Input: offline under release 0.1.0, a device inserts a line for job 2, and lists the job's lines with
their ids. It then queues two more `checked` writes: a DELETE of the jobs without lines, which deletes only
job 3, and a transaction that reads the sum of all lines (100) and stores it. Servers and device are
upgraded as CHANGELOG.md says, and the device syncs. No other device writes.
In a second variant, the device discards the insert under 0.1.0 instead of listing it.
Expected: a `checked` write changes exactly the rows of its local run, and only if its reads are unchanged,
or it is refused (P9.1, P8.1, F4).
bb9feb3: the conversion cancels the insert, records the later writes again without it, and both commit.
The DELETE also removes job 2, which was committed long before; the stored total is 100 and the sum is 10.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
replica = client.open_replica(volume, directory)
replica.sync()
replica.execute('''
    CREATE TABLE job(id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT, amount INT);
    CREATE TABLE invoice(id INTEGER PRIMARY KEY, state TEXT, total INT);
    INSERT INTO job VALUES (1, 'pump'), (2, 'boiler'), (3, 'unused');
    INSERT INTO line VALUES (500, 1, 10);
    INSERT INTO invoice VALUES (1, 'draft', 10)''')
replica.query("PRAGMA integrity_check")
replica.set_offline(True)

insert = replica.execute("INSERT INTO line(job_id, amount) VALUES (2, 90)")
if volume == "listed":
    replica.query("SELECT * FROM line WHERE job_id = 2")
replica.execute("DELETE FROM job WHERE id NOT IN (SELECT job_id FROM line)")
assert replica.query("SELECT name FROM job").rows == [("pump",), ("boiler",)]
with lazypage.Connection(replica) as connection:
    connection.execute("UPDATE invoice SET state = 'final'")
    (total,) = connection.execute("SELECT sum(amount) FROM line").fetchone()
    connection.execute("UPDATE invoice SET total = ?", (total,))
if volume == "discarded":
    replica.discard_write(insert.transaction_id)
replica.close()
"""
VOLUMES = ("control", "listed", "discarded")

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume in VOLUMES:
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume)
deployment.upgrade_servers()

for volume in VOLUMES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
    jobs = deployment.run_sql(volume, "SELECT * FROM job")
    check_result(f"{volume}: job 2 exists", [2, "boiler"] in jobs, f"{jobs}, refusals {refusals}")
    sql = "SELECT total, (SELECT sum(amount) FROM line) FROM invoice"
    [[total, amount_sum]] = deployment.run_sql(volume, sql)
    check_result(f"{volume}: the total equals the sum", total == amount_sum, (total, amount_sum))
    if volume == "control":
        check_result(
            "control: every write commits", not refusals and total == 100, (refusals, total)
        )
exit_with_status()
