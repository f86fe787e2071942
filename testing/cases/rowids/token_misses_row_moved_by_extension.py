"""Input: a tablet reads the status of the job with rowid 2, which is job `b`. The office then gives that rowid to another
open job, by a VACUUM or a migration through the SQLite extension. The tablet syncs, and completes rowid 2 based on its
token. In the controls, the office uses a `Replica`.
Expected (P8.1, P8.2, K996): the write conflicts. It commits after a migration that keeps the row, also if another column
changes afterwards.
Fault: such a commit of the extension has no key list, and `may_be_renumbered` ignores those commits. So the write
completes a job that the tablet has never read.
"""

import contextlib

import lazypage
from support import (
    MODES,
    Cluster,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)

KEYED_COLUMNS, KEYLESS_COLUMNS = "(id INTEGER PRIMARY KEY, name, status)", "(name, status)"
SETUP_SQL = """
    CREATE TABLE job{};
    INSERT INTO job(name, status) VALUES ('a', 'open'), ('b', 'open'), ('c', 'open');
    DELETE FROM job WHERE name = 'a';"""
REBUILD_SQL = """
    BEGIN; CREATE TABLE new_job{}; INSERT INTO new_job {};
    DROP TABLE job; ALTER TABLE new_job RENAME TO job; COMMIT"""
EDIT_SQL = "UPDATE job SET status = 'done' WHERE rowid = 2"

cluster = Cluster("--shards", 1)


def check_edit(name: str, columns: str, sql: str, uses_extension: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL.format(columns))
    tablet = cluster.open_resident_replica(volume)
    token = tablet.query("SELECT status FROM job WHERE rowid = 2").read_token
    if uses_extension:
        with contextlib.closing(connect_extension(volume, cluster.create_path())) as office:
            office.executescript(sql)
    else:
        cluster.open_replica(volume).execute(sql)
    tablet.sync()
    _, refusal = capture_error(tablet.execute, EDIT_SQL, based_on=token)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM job WHERE status = 'done'")
    check_result(name, refusal and not rows, f"is_refused {bool(refusal)}, completed jobs {rows}")


for name, columns, source in (
    ("a VACUUM", KEYLESS_COLUMNS, None),
    ("a rebuild that renumbers the rows", KEYLESS_COLUMNS, "SELECT * FROM job"),
    ("a rebuild with new ids", KEYED_COLUMNS, "(name, status) SELECT name, status FROM job"),
):
    sql = REBUILD_SQL.format(columns, source) if source else "VACUUM"
    check_edit(f"control: {name}", columns, sql, False)
    check_edit(f"{name}, through the extension", columns, sql, True)


def check_kept_row(name: str, sql: str, later_sql: str = "SELECT 1") -> None:
    volume = cluster.create_volume(SETUP_SQL.format(KEYED_COLUMNS))
    tablet = cluster.open_resident_replica(volume)
    token = tablet.query("SELECT status FROM job WHERE rowid = 2").read_token
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as office:
        office.executescript(sql)
    cluster.client.execute_remote(volume, later_sql)
    tablet.sync()
    for mode in MODES:
        report_sql = "CREATE TABLE IF NOT EXISTS report(text); INSERT INTO report VALUES ('open')"
        _, refusal = capture_error(tablet.execute, report_sql, mode=mode, based_on=token)
        check_result(f"{name}, {mode}", not refusal, refusal)


check_kept_row("a VACUUM keeps the ids", "VACUUM")
check_kept_row("a rebuild keeps the ids", REBUILD_SQL.format(KEYED_COLUMNS, "SELECT * FROM job"))
check_kept_row("a column is added", "ALTER TABLE job ADD COLUMN note DEFAULT 'none'")
check_kept_row("another column changes later", "VACUUM", "UPDATE job SET name = 'z' WHERE id = 2")


def check_large_table(name: str, row_count: int, sql: str, is_conflict: bool) -> None:
    """The token has every row of a table with 1,000 bytes in each."""
    fill_sql = "INSERT INTO job(name, status) SELECT randomblob(1000), 'open' FROM series"
    schema_sql = f"CREATE TABLE job{KEYED_COLUMNS}; CREATE TABLE report(text)"
    volume = cluster.create_volume(f"{schema_sql}; {build_series(row_count)} {fill_sql};")
    tablet = cluster.open_replica(volume)
    token = tablet.query("SELECT count(*) FROM job").read_token
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as office:
        office.executescript(sql)
    tablet.sync()
    for mode in MODES:
        _, refusal = capture_error(
            tablet.execute, "INSERT INTO report VALUES (1)", mode=mode, based_on=token
        )
        is_expected = isinstance(refusal, lazypage.ConflictError) if is_conflict else not refusal
        check_result(f"{name}, {mode}", is_expected, refusal)


ADD_COLUMN_SQL = "ALTER TABLE job ADD COLUMN note"
check_large_table("a comparison outside the turn", 2000, ADD_COLUMN_SQL, False)
check_large_table("a comparison above the limit", 40_000, ADD_COLUMN_SQL, True)
exit_with_status()
