"""Input: an offline device, with all pages resident, queues a child of a job above 16 KiB. The job
never changes. Either the outbox has a large parameter and the extension commits to another table,
or the device's token is renewed with another name.
Expected: the child commits (W10; write-modes.md excepts only a parent above 8 MiB).
cc8123e: it is refused, as ParentReplaced or SnapshotExpired. bb9feb3 commits it.
"""

import os

from support import Cluster, check_result, connect_extension, exit_with_status, upload_outbox
from support.sql import create_client

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, drawing);
    CREATE TABLE photo(id INTEGER PRIMARY KEY, job_id REFERENCES job, image);
    CREATE TABLE scratch(value);
    INSERT INTO job VALUES (1, randomblob({}));"""

cluster = Cluster()
for name, job_bytes, photo_bytes, is_own_job, upload_name in (
    ("control: a small job", 15_000, 50_000, False, "device_a"),
    ("control: a small photo", 20_000, 100, False, "device_a"),
    ("control: a small job, another name", 15_000, 100, False, "renewed"),
    ("a large job and photo", 20_000, 50_000, False, "device_a"),
    ("the device's own large job", 20_000, 100, True, "device_a"),
    ("a large job, another name", 20_000, 100, False, "renewed"),
):
    volume, directory = cluster.create_volume(SETUP_SQL.format(job_bytes)), cluster.create_path()
    client = create_client(volume, "submit", "--device", "device_a")
    with client.open_replica(volume, directory) as replica:
        replica.sync()
        replica.download_volume()
        replica.set_offline(True)
        job_id = 1
        if is_own_job:
            result = replica.execute("INSERT INTO job VALUES (NULL, ?)", (os.urandom(job_bytes),))
            job_id = result.last_insert_rowid
        replica.execute("INSERT INTO photo VALUES (NULL, ?, ?)", (job_id, os.urandom(photo_bytes)))
    connect_extension(volume, cluster.create_path()).execute("INSERT INTO scratch VALUES (1)")
    client = create_client(volume, "submit", "--device", upload_name)
    refusals = upload_outbox(client.open_replica(volume, directory))
    check_result(name, not refusals, [refusal[:130] for refusal in refusals])
exit_with_status()
