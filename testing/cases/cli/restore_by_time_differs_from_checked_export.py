"""Input: the steps of docs/guide/undo-a-mistake.md, "Go back by time". After a wrong DELETE, the operator checks
`export --at DURATION`, and runs `volume restore --at DURATION` a few seconds later. A device commits in between.
Expected (P2, P8): the restore is refused, as `--to N --base HEAD` is (control), or it needs `--base`.
Fault: it takes the current head as its base, and evaluates DURATION again. It exits with 0, undoes the commit that the
operator has not seen, and restores the snapshot after the DELETE in place of the checked one.
"""

import sqlite3
import time

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage

QUERY = "SELECT title FROM job"
DURATION_SECONDS = 4

cluster = Cluster()
for name, uses_time in [("control: --to and --base", False), ("--at", True)]:
    volume = cluster.create_volume("CREATE TABLE job(title); INSERT INTO job VALUES ('pump')")
    time.sleep(DURATION_SECONDS + 0.5)
    head_lsn = cluster.client.execute_remote(volume, "DELETE FROM job").lsn
    time_flags = ("--at", f"{DURATION_SECONDS}s")
    get_json("export", volume, path := cluster.create_path(), *time_flags)
    checked_rows = sqlite3.connect(path).execute(QUERY).fetchall()
    assert checked_rows == [("pump",)], checked_rows
    time.sleep(DURATION_SECONDS + 0.5)
    cluster.client.execute_remote(volume, "INSERT INTO job VALUES ('roof')")
    flags = time_flags if uses_time else ("--to", head_lsn - 1, "--base", head_lsn)
    restore = run_lazypage("volume", "restore", volume, *flags)
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(
        name, rows == [("roof",)], f"checked {checked_rows}, now {rows}; {describe_exit(restore)}"
    )
exit_with_status()
