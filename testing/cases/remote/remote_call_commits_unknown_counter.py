"""Input: one remote call inserts a job. The next inserts a note whose job is `last_insert_rowid()`, through
`execute_remote`, `sql --remote` and the HTTP API. The control makes both calls through a replica.
Expected (W16; write-modes.md, Settings): the second call fails with `Unsupported`, or stores the job's id.
Fault: it commits a note of job 0, as in K665. Only a replica checks for the counters of an earlier call.
"""

from collections.abc import Callable

from support import Cluster, capture_error, check_result, exit_with_status, run_lazypage
from support.http_api import HttpClient

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, title); CREATE TABLE note(job_id)"

cluster = Cluster()
CALLS: dict[str, Callable[[str, str], object]] = {
    "control: a replica": lambda volume, sql: cluster.open_replica(volume).execute(sql),
    "execute_remote": cluster.client.execute_remote,
    "sql --remote": lambda volume, sql: run_lazypage("sql", volume, sql, "--remote"),
    "HTTP API": lambda volume, sql: HttpClient().post_script(volume, "execute", sql),
}
for name, run_write in CALLS.items():
    volume = cluster.create_volume(SETUP_SQL)
    run_write(volume, "INSERT INTO job(title) VALUES ('pump')")
    capture_error(run_write, volume, "INSERT INTO note VALUES (last_insert_rowid())")
    rows = cluster.read_committed_rows(volume, "SELECT id, job_id FROM job LEFT JOIN note")
    check_result(name, rows in ([(1, None)], [(1, 1)]), f"job id and the note's job id: {rows}")
exit_with_status()
