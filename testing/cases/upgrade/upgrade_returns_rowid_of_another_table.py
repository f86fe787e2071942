"""Input: under release 0.1.0, a write with a supplied transaction id inserts job 2. A trigger adds
row 501 to the table `log`. After the upgrade, the application repeats the write with that id.
Expected: `last_insert_rowid` is 2, or absent if the outcome record cannot tell (P2.3, C9, F3).
bb9feb3: it is 501. The conversion of `Rows` in crates/core/src/version1.rs takes the last entry of
`inserted_rowids`, which has one range for each table, those of triggers included.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import uuid

import lazypage
from support import check_result, exit_with_status
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, sql, transaction_id = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as replica:
    replica.sync()
    replica.execute('''
        CREATE TABLE job(id INTEGER PRIMARY KEY, status);
        CREATE TABLE log(id INTEGER PRIMARY KEY, job_id);
        INSERT INTO job VALUES (1, 'open');
        INSERT INTO log VALUES (500, 1)''')
    if volume == "trigger":
        replica.execute('''CREATE TRIGGER log_job AFTER INSERT ON job
            BEGIN INSERT INTO log(job_id) VALUES (new.id); END''')
    replica.execute(sql, mode="script", transaction_id=transaction_id)
"""
INSERT_SQL = "INSERT INTO job(status) VALUES ('new')"
VOLUMES = ("control", "trigger")

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
transaction_id = str(uuid.uuid4())
for volume in VOLUMES:
    directory = deployment.directory / volume
    run_release_program(DEVICE_PROGRAM, volume, directory, INSERT_SQL, transaction_id)
deployment.upgrade_servers()
for volume in VOLUMES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        result = replica.execute(INSERT_SQL, mode="script", transaction_id=transaction_id)
    rowid = result.last_insert_rowid
    check_result(f"{volume}: the retry returns the job's id or none", rowid in (2, None), rowid)
exit_with_status()
