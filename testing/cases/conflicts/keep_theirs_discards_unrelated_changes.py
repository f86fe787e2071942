"""Input: offline, write 1 sets the owner of job 1, based on a read of its status. Write 2 sets that owner
again, closes job 2 and inserts a note. device_b changes the status. The conflict lists only that
`read` row, and device_a keeps theirs.
Expected: write 1 and the later edit of the same value are discarded. Write 2's other changes commit,
and the outbox ends empty (W20: "Other changes are kept"; P7.2).
bb9feb3: all of write 2 leaves the outbox, and nothing reports it. Job 2 and the note are lost.
"""

from support import Cluster, check_result, exit_with_status
from support.device import JOBS_SQL, run_resolution

cluster = Cluster()


def check_other_changes(name, second_job_id):
    own_writes = [
        "UPDATE job SET owner = 1 WHERE id = 1",
        f"""UPDATE job SET owner = 2 WHERE id = {second_job_id};
        UPDATE job SET status = 'done' WHERE id = 2;
        INSERT INTO note(job_id, body) VALUES (2, 'report')""",
    ]
    other_sql = "UPDATE job SET status = 'cancelled' WHERE id = 1"
    volume, _, outcome = run_resolution(
        cluster, JOBS_SQL, own_writes, other_sql, "theirs", "SELECT status FROM job WHERE id = 1"
    )
    query = "SELECT status, (SELECT body FROM note) FROM job WHERE id = 2"
    rows = cluster.read_committed_rows(volume, query)
    is_correct = rows == [("done", "report")] and outcome.is_complete
    check_result(name, is_correct, f"rows {rows}, {outcome}")


check_other_changes("control: write 2 edits another owner", 3)
check_other_changes("write 2 edits the same owner", 1)
exit_with_status()
