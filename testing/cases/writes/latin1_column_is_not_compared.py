"""Input: an imported database has a column whose name has a Latin-1 byte. Two devices assign that column of one
row, through a view or with REPLACE. One of them is offline, in `checked` mode.
Expected: the offline write is refused (W8, W9, P8.3). The import or the write may instead fail.
bb9feb3: both commit, and the other device's value is overwritten without a conflict.
Requires the `sqlite3` command.
"""

import subprocess

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, état);
    INSERT INTO job VALUES (1, 'open');
    CREATE VIEW job_view(id, status) AS SELECT * FROM job;
    CREATE TRIGGER update_job INSTEAD OF UPDATE ON job_view
    BEGIN UPDATE job SET état = new.status WHERE id = old.id; END;"""


def run_concurrent_writes(path, sql):
    cluster.client.import_file(path, volume := path.name)
    device_a, device_b = (cluster.open_resident_replica(volume) for _ in range(2))
    device_a.set_offline(True)
    device_a.execute(sql, ("mine",))
    device_b.execute(sql, ("theirs",))
    upload_outbox(device_a)
    return cluster.read_committed_rows(volume, "SELECT status FROM job_view")


cluster = Cluster()
for is_control, encoding in ((True, "utf-8"), (False, "latin-1")):
    for sql in ("UPDATE job_view SET status = ?", "REPLACE INTO job VALUES (1, ?)"):
        subprocess.run(
            ["sqlite3", path := cluster.create_path()], input=SETUP_SQL.encode(encoding), check=True
        )
        rows, error = capture_error(run_concurrent_writes, path, sql)
        name = f"{'control: ' if is_control else ''}{encoding}, {sql}"
        check_result(name, rows == [("theirs",)] or (error and not is_control), error or rows)
exit_with_status()
