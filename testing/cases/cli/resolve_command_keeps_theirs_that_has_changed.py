"""Input: a conflict is listed. The other device changes the value again. The user runs
`outbox resolve --keep theirs` with the old token.
Expected: (C41) exit code 5.
Fault: it exits with 0, and gives up the write for a value that the user has not seen.
"""

from support import EXIT_CONFLICT, Cluster, check_result, exit_with_status, get_json, run_lazypage
from support.connectors import JOBS_SQL

UPDATE_SQL = "UPDATE job SET status = '{}' WHERE id = 101"
cluster = Cluster()
for name, expected_code in (("control: unchanged", 0), ("changed", EXIT_CONFLICT)):
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    cluster.run_sql(volume, directory, "SELECT * FROM job", check=True)
    cluster.run_sql(volume, directory, UPDATE_SQL.format("mine"), "--offline", check=True)
    cluster.open_replica(volume).execute(UPDATE_SQL.format("theirs"))
    run_lazypage("sync", volume, "--replica", directory)
    (conflict,) = get_json("outbox", "conflicts", volume, "--replica", directory)["conflicts"]
    if expected_code:
        cluster.open_replica(volume).execute(UPDATE_SQL.format("third"))
    arguments = (volume, conflict["token"], "--keep", "theirs", "--replica", directory)
    code = run_lazypage("outbox", "resolve", *arguments).returncode
    check_result(name, code == expected_code, f"exit {code}")
exit_with_status()
