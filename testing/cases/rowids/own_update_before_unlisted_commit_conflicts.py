"""Input: a tablet saves a form twice with one read token, or has read it with its own queued edit. In between, another
device runs a statement through the SQLite extension that changes no row of that table. In the control, it inserts a row.
Expected (write-modes.md "Read tokens"): writes that are based on one token do not conflict with each other. An earlier VACUUM
that renumbers the row still conflicts.
Fault: such a commit has no key list. The token's snapshot is then compared with a later one, and the
tablet's own update counts as a replacement of the row.
"""

import contextlib

import lazypage
from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    upload_outbox,
)

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open');
    CREATE TABLE log(entry);"""
READ_SQL, SAVE_SQL = "SELECT status FROM job WHERE id = 1", "UPDATE job SET status = ? WHERE id = 1"

cluster = Cluster("--shards", 1)


def check_save(name: str, office_sql: str, is_read_after_edit: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    tablet = cluster.open_resident_replica(volume)
    tablet.set_offline(True)
    token = tablet.query(READ_SQL).read_token
    tablet.execute(SAVE_SQL, ("started",), mode="checked", based_on=token)
    if is_read_after_edit:
        token = tablet.query(READ_SQL).read_token
    assert not upload_outbox(tablet)
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as office:
        office.execute(office_sql)
    tablet.sync()
    _, error = capture_error(tablet.execute, SAVE_SQL, ("done",), based_on=token)
    check_result(f"{name}, {is_read_after_edit=}", error is None, error)


for is_read_after_edit in (False, True):
    check_save("control: an insert", "INSERT INTO log VALUES (1)", is_read_after_edit)
    for sql in ("PRAGMA user_version = 2", "ANALYZE", "CREATE INDEX log_by_entry ON log(entry)"):
        check_save(sql, sql, is_read_after_edit)

volume = cluster.create_volume(
    """CREATE TABLE job(name, status); INSERT INTO job VALUES ('a', 'open'), ('b', 'open'), ('c', 'open');
    DELETE FROM job WHERE name = 'a'"""
)
tablet = cluster.open_resident_replica(volume)
token = tablet.query("SELECT status FROM job WHERE rowid = 2").read_token
with contextlib.closing(connect_extension(volume, cluster.create_path())) as office:
    office.executescript("VACUUM; PRAGMA user_version = 2")
tablet.sync()
_, error = capture_error(tablet.execute, "DELETE FROM job WHERE rowid = 2", based_on=token)
check_result(
    "a renumbering before the last such commit", isinstance(error, lazypage.ConflictError), error
)
exit_with_status()
