"""Input: an offline COMMIT of the extension inserts a job. A later `lazypage_submit` adds a note to
it or updates it. That script has the rowid as text, as it comes from a form, or calls
LAST_INSERT_ROWID() in uppercase. Another device inserts a job with the same rowid. The application
resolves with `mine`.
Expected: (C34, P9.1) `mine` is refused, because a later script has the taken number.
3c1cac0: only an integer and a lowercase call are noticed. The job is renumbered, and the script
commits on the other device's job without a conflict.
"""

import json

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO job(title, status) VALUES (?, 'open')"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = {}"
NOTE_SQL = "INSERT INTO note(job_id, body) VALUES ({}, 'leaks')"
QUERY = "SELECT status, body FROM job LEFT JOIN note ON job_id = job.id WHERE title = 'theirs'"

cluster = Cluster()


def check_other_job(name: str, sql: str, *parameters: int | str) -> None:
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    assert connection.execute(INSERT_SQL, ("mine",)).lastrowid == 103
    script = json.dumps([{"sql": sql, "parameters": parameters}])
    call_function(connection, "lazypage_submit(?)", script)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(INSERT_SQL, ("theirs",))
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(name, rows == [("open", None)], f"the other device's job has {rows}")


for verb, template in (("UPDATE", UPDATE_SQL), ("INSERT", NOTE_SQL)):
    check_other_job(f"control: {verb}, integer", template.format("?"), 103)
    check_other_job(f"control: {verb}, lowercase call", template.format("last_insert_rowid()"))
    check_other_job(f"{verb}, text", template.format("?"), "103")
    check_other_job(f"{verb}, uppercase call", template.format("LAST_INSERT_ROWID()"))
exit_with_status()
