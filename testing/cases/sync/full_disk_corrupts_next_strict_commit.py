"""Input: a device's disk is full (RLIMIT_FSIZE stands for that). A `checked` write that changes more than
2 MiB of pages fails with `Io`, and is not queued. The disk then has space again. The device reads, and
commits a small write in the default mode, `strict`.
Expected: (RS11, W2, P3) the failed write has no effect. Reads succeed, and the volume stays intact.
Fault: a pooled SQLite connection keeps page 0 of the failed write. Reads fail with `Corrupt`. The next
commit stores that page's freelist on the servers, so the volume fails `integrity_check`. An INSERT
allocates pages that are in use, and overwrites a row that another commit has stored.
"""

import contextlib
import resource
import sqlite3

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE recording(id INTEGER PRIMARY KEY, samples BLOB);
    CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);
    {build_series(400)} INSERT INTO recording SELECT n, zeroblob(12000) FROM series;"""
FREE_PAGES_SQL = "DELETE FROM recording WHERE id > 390;"
LARGE_DELETE_SQL = "DELETE FROM recording WHERE id BETWEEN 100 AND 350"
LARGE_INSERT_SQL = "INSERT INTO note(body) SELECT hex(samples) FROM recording WHERE id < 200"
SMALL_INSERT_SQL = "INSERT INTO note(body) VALUES (printf('%.5000c', 'n'))"
CHANGED_ROWS_SQL = "SELECT id FROM recording WHERE samples != zeroblob(12000)"
cluster = Cluster()


def fail_write_on_full_disk(setup_sql, sql):
    """Returns a volume, and its replica after `sql` has failed there with `Io`."""
    volume = cluster.create_volume(setup_sql)
    replica = cluster.open_replica(volume)
    replica.download_volume()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1, limits[1]))
    _, error = capture_error(replica.execute, sql, mode="checked")
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert error.kind == "Io" and not error.is_queued and not replica.list_outbox(), error
    return volume, replica


def query_export(volume, sql):
    """Returns the rows of `sql` in plain SQLite, or the text of its error."""
    cluster.client.export_file(volume, path := cluster.create_path())
    with contextlib.closing(sqlite3.connect(path)) as connection:
        rows, error = capture_error(lambda: connection.execute(sql).fetchall())
    return str(error) if error else rows


for name, setup_sql, failed_sql in (
    ("control: a small write fails", SETUP_SQL, "DELETE FROM recording WHERE id = 100"),
    ("a large DELETE fails", SETUP_SQL, LARGE_DELETE_SQL),
    (
        "a large DELETE fails on a volume with free pages",
        SETUP_SQL + FREE_PAGES_SQL,
        LARGE_DELETE_SQL,
    ),
):
    volume, replica = fail_write_on_full_disk(setup_sql, failed_sql)
    _, error = capture_error(replica.execute, SMALL_INSERT_SQL)
    changed_rows = query_export(volume, CHANGED_ROWS_SQL)
    check_rows = query_export(volume, "PRAGMA integrity_check(1)")
    check_result(
        name,
        not error and changed_rows == [] and check_rows == [("ok",)],
        f"INSERT error {error}, changed recordings {changed_rows}, integrity {check_rows}",
    )

_, replica = fail_write_on_full_disk(SETUP_SQL, LARGE_INSERT_SQL)
_, error = capture_error(replica.query, "SELECT count(*) FROM recording")
check_result("a read after a large INSERT has failed", not error, f"error {error}")
exit_with_status()
