"""Input: offline, device_a deletes the jobs that are 'open': 1,500 of them, or 20 through a view.
device_b reopens job 1999, which did not match on device_a. device_a keeps mine.
Expected: the resolution commits, and job 1999 is the only open job (W20: "KeepMine changes only rows
matched on the device"; W21 allows 5,000 rows). The conflict lists no unchanged row (W19),
except the deletes that "theirs" would discard.
bb9feb3: job 1999 is deleted. For 1,500 rows, over 1,400 unchanged rows are listed as inserted by
device_b.
"""

from support import Cluster, check_result, exit_with_status
from support.device import JOBS_SQL, run_resolution

VIEW_SQL = """
    CREATE VIEW job_view AS SELECT id, status FROM job;
    CREATE TRIGGER delete_job INSTEAD OF DELETE ON job_view BEGIN
        DELETE FROM job WHERE id = old.id;
    END;"""
OTHER_SQL = "UPDATE job SET status = 'open' WHERE id = 1999"
cluster = Cluster()


def check_delete(name, table, row_count):
    setup_sql = f"""{JOBS_SQL}{VIEW_SQL}
        UPDATE job SET detail = NULL, status = iif(id <= {row_count}, 'open', 'held');"""
    own_writes = [f"DELETE FROM {table} WHERE status = 'open'"]
    volume, listed_rows, outcome = run_resolution(cluster, setup_sql, own_writes, OTHER_SQL, "mine")
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job WHERE status = 'open'")
    is_correct = outcome.is_complete and rows == [(1999,)]
    check_result(f"{name}: job 1999", is_correct, f"{outcome}, open jobs {rows}")
    conflicting_rows = [row for row in listed_rows if row.cause != "discardable"]
    false_count = sum(row.key not in ({}, {"id": 1999}) for row in conflicting_rows)
    check_result(f"{name}: unchanged rows that are listed", false_count == 0, false_count)
    ids = [row.key["id"] for row in listed_rows if row.cause == "discardable"]
    check_result(f"{name}: discardable rows", ids == list(range(1, row_count + 1)), len(ids))


check_delete("control: 200 rows", "job", 200)
check_delete("1,500 rows", "job", 1500)
check_delete("20 rows through a view", "job_view", 20)
exit_with_status()
