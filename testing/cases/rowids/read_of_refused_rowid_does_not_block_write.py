"""Input: a DB-API connection with `auto_sync` queues a `strict` insert of a job, and keeps its
`lastrowid`. Another device inserts a job, which gets that rowid, and a note for it. The next
transaction selects the notes of `lastrowid` and deletes each by its key, as an ORM does.
Expected: (W14, P7.4, K55) no call has reported the refusal, so the transaction is blocked.
3c1cac0: the rowid occurs only in the read token, which is not searched. Their note is deleted.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

OTHER_SQL = """
    INSERT INTO job(title) VALUES ('theirs');
    INSERT INTO note(job_id, body) VALUES (last_insert_rowid(), 'theirs')"""


def delete_by_job(connection: lazypage.Connection, job_id: int) -> None:
    with connection:
        connection.execute("DELETE FROM note WHERE job_id = ?", (job_id,))


def delete_by_key(connection: lazypage.Connection, job_id: int) -> None:
    with connection:
        keys = connection.execute("SELECT id FROM note WHERE job_id = ?", (job_id,)).fetchall()
        connection.executemany("DELETE FROM note WHERE id = ?", keys)


cluster = Cluster()
for name, delete_notes in (("control: one DELETE", delete_by_job), ("SELECT first", delete_by_key)):
    volume = cluster.create_volume(JOBS_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    connection = lazypage.Connection(replica, mode="strict", auto_sync=True)
    with connection:
        rowid = connection.execute("INSERT INTO job(title) VALUES ('mine')").lastrowid
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(OTHER_SQL)
    replica.set_offline(False)
    _, error = capture_error(delete_notes, connection, rowid)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, rows == [("theirs",)], f"committed notes {rows}, error {error!r}")
exit_with_status()
