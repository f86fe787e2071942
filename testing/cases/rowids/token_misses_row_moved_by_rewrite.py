"""Input: a tablet reads the status of the job with rowid 2, which is job `b`. The office then gives that rowid
to another open job, by VACUUM or a migration. The tablet syncs, and completes rowid 2 based on its token.
Expected (P8.1, P8.2, write-modes.md "Read tokens" and "Row identity"): the write conflicts, as the same write
does if it is queued before the sync. The row that the query returned has been replaced, and its values differ.
Fault: a token counts only the fate `Replaced`. For `Rewritten` nothing compares the whole row, so the write
completes a job that the tablet has never read.
"""

import contextlib

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

KEYED_COLUMNS, KEYLESS_COLUMNS = "(id INTEGER PRIMARY KEY, name, status)", "(name, status)"
SETUP_SQL = """
    CREATE TABLE job{0}; CREATE TABLE staging{0};
    INSERT INTO job(name, status) VALUES ('a', 'open'), ('b', 'open'), ('c', 'open');
    INSERT INTO staging(name, status) VALUES ('x', 'open'), ('y', 'open'), ('z', 'open');"""
REBUILD_SQL = """
    CREATE TABLE new_job{}; INSERT INTO new_job {};
    DROP TABLE job; ALTER TABLE new_job RENAME TO job"""
READ_SQL = "SELECT status FROM job WHERE rowid = 2"
EDIT_SQL = "UPDATE job SET status = 'done' WHERE rowid = 2"
DELETE_SQL = "DELETE FROM job WHERE name = 'a'"

cluster = Cluster()


def check_edit(name: str, columns: str, commits: list[str], uses_dbapi: bool = False) -> None:
    volume = cluster.create_volume(SETUP_SQL.format(columns))
    tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
    with contextlib.closing(lazypage.Connection(tablet)) as connection:
        token = tablet.query(READ_SQL).read_token
        connection.execute(READ_SQL).fetchall()
        for sql in commits:
            office.execute(sql)
        connection.sync()
        if uses_dbapi:
            _, refusal = capture_error(lambda: connection.execute(EDIT_SQL).connection.commit())
        else:
            _, refusal = capture_error(tablet.execute, EDIT_SQL, based_on=token)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM job WHERE status = 'done'")
    is_correct = rows == [] if refusal else rows == [("b",)]
    check_result(name, is_correct, f"is_refused {bool(refusal)}, completed jobs {rows}")


def build_rebuild(columns: str, source: str) -> str:
    return REBUILD_SQL.format(columns, source)


check_edit("control: VACUUM keeps an INTEGER PRIMARY KEY", KEYED_COLUMNS, [DELETE_SQL, "VACUUM"])
check_edit(
    "control: a rebuild assigns new values to an INTEGER PRIMARY KEY",
    KEYED_COLUMNS,
    [DELETE_SQL, build_rebuild(KEYED_COLUMNS, "(name, status) SELECT name, status FROM job")],
)
check_edit("VACUUM renumbers the rows", KEYLESS_COLUMNS, [DELETE_SQL, "VACUUM"])
check_edit("the same, in a DB-API transaction", KEYLESS_COLUMNS, [DELETE_SQL, "VACUUM"], True)
check_edit(
    "a rebuild renumbers the rows",
    KEYLESS_COLUMNS,
    [DELETE_SQL, build_rebuild(KEYLESS_COLUMNS, "SELECT * FROM job")],
)
check_edit(
    "a rebuild shifts the ids",
    KEYED_COLUMNS,
    [build_rebuild(KEYED_COLUMNS, "SELECT id + 1, name, status FROM job")],
)
check_edit(
    "a copy of another table takes over the name",
    KEYED_COLUMNS,
    [build_rebuild(KEYED_COLUMNS, "SELECT * FROM staging")],
)

volume = cluster.create_volume(SETUP_SQL.format(KEYLESS_COLUMNS))
tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
token = tablet.query(READ_SQL).read_token
for sql in DELETE_SQL, "VACUUM":
    office.execute(sql)
tablet.sync()
tablet.queue_script(EDIT_SQL, mode="checked", based_on=token)
assert upload_outbox(tablet), "the queued edit was not refused"
(conflict,) = tablet.list_conflicts()
tablet.resolve_conflict(conflict, "mine")
refusals = upload_outbox(tablet)
rows = cluster.read_committed_rows(volume, "SELECT name FROM job WHERE status = 'done'")
check_result("mine ends the conflict", not refusals and rows == [("c",)], (refusals, rows))
exit_with_status()
