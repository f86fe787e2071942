"""Input: an offline COMMIT of the extension inserts a job, and the application keeps its
`lastrowid`. Another device inserts a job, which gets that rowid, and a note for it. The application
reopens the replica online, which syncs implicitly. It then deletes or updates the notes of its job
with `WHERE job_id = lastrowid`.
Expected: (W14, P7.4, K55) no call has reported the refusal, so the write that names the rowid is
blocked, as in the DB-API. The other device's note stays.
3c1cac0: the derived script names the note by its own key, so it counts as unrelated to the refused
insert. The other device's note is deleted or overwritten, without an error.
"""

import contextlib

import lazypage
from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL

DELETE_SQL = "DELETE FROM note WHERE job_id = ?"
UPDATE_SQL = "UPDATE note SET body = 'mine' WHERE job_id = ?"
OTHER_SQL = """
    INSERT INTO job(title) VALUES ('theirs');
    INSERT INTO note(job_id, body) VALUES (last_insert_rowid(), 'theirs')"""

cluster = Cluster()


def check_other_note(name: str, sql: str, uses_extension: bool = True) -> None:
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    with contextlib.closing(connect_extension(volume, directory)) as connection:
        connection.executescript("PRAGMA integrity_check; SELECT lazypage_set_offline(1)")
        job_id = connection.execute("INSERT INTO job(title) VALUES ('mine')").lastrowid
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(OTHER_SQL)
    if uses_extension:
        connection = connect_extension(volume, directory)
    else:
        connection = lazypage.connect(volume, directory, isolation_level=None)
    connection.execute("PRAGMA foreign_keys = ON")
    _, error = capture_error(connection.execute, sql, (job_id,))
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, rows == [("theirs",)], f"committed notes {rows}, error {error!r}")


check_other_note("control: DELETE in the DB-API", DELETE_SQL, uses_extension=False)
check_other_note("control: INSERT in the extension", "INSERT INTO note(job_id) VALUES (?)")
check_other_note("DELETE in the extension", DELETE_SQL)
check_other_note("UPDATE in the extension", UPDATE_SQL)
exit_with_status()
