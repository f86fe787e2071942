"""Input: device_a has queued a `strict` insert of job 2. In a `checked` transaction it inserts a note
for that job. device_b commits another job 2. A sync of device_a, as from a background thread, runs while
the transaction is open, or (control) after its commit. The sync gets the queued insert refused.
Expected: the note is blocked or refused, since it names the row of a refused write (W14, P7.4).
bb9feb3: if the sync runs first, the note commits, and belongs to the job of device_b.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SCHEMA = """CREATE TABLE job(id INTEGER PRIMARY KEY, owner);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job, author);
    INSERT INTO job VALUES (1, 'office')"""
cluster = Cluster()
for name, syncs_first in (
    ("control: sync after the commit", False),
    ("sync during the transaction", True),
):
    volume = cluster.create_volume(SCHEMA)
    device_a, device_b = (cluster.open_resident_replica(volume) for _ in range(2))
    device_a.queue_script("INSERT INTO job(owner) VALUES ('device_a')", mode="strict")
    [(job_id,)] = device_a.query("SELECT id FROM job WHERE owner = 'device_a'").rows
    device_b.execute("INSERT INTO job(owner) VALUES ('device_b')")
    transaction = device_a.begin_write(mode="checked")
    transaction.execute(
        lazypage.Statement(f"INSERT INTO note(job_id, author) VALUES ({job_id}, 'device_a')")
    )
    if syncs_first:
        device_a.sync()
    _, error = capture_error(transaction.commit)
    device_a.sync()
    rows = cluster.read_committed_rows(
        volume, "SELECT author, owner FROM note JOIN job ON job.id = job_id"
    )
    check_result(
        name,
        all(author == owner for author, owner in rows),
        f"(author, owner) {rows}, error {error}",
    )
exit_with_status()
