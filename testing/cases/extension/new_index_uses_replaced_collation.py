"""Input: an application replaces NOCASE by a version that folds all letters. One device adds a UNIQUE index with that
collation. Another device, which has not synced since, inserts a duplicate through a script function of the extension,
or has queued that insert before, or keeps its offline COMMIT with `mine`.
In the control, it syncs first.
Expected (E15, sqlite-extension.md "Scripts", K510, K826): the write is refused, and the index stays valid.
Fault: only the device's schema is checked, and the script does not name the replaced collation. So the servers
update the index with the built-in NOCASE.
"""

import contextlib
import json
import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE customer(id INTEGER PRIMARY KEY, name);
    INSERT INTO customer VALUES (1, 'Öberg');"""
INSERT_SQL = "INSERT INTO customer VALUES (9, 'öberg')"

cluster = Cluster("--shards", 1)


def compare_folded_texts(left: str, right: str) -> int:
    left, right = left.casefold(), right.casefold()
    return (left > right) - (left < right)


def connect_device(volume: str) -> contextlib.closing[sqlite3.Connection]:
    connection = connect_extension(volume, cluster.create_path())
    connection.create_collation("NOCASE", compare_folded_texts)
    connection.execute("SELECT * FROM customer").fetchall()
    return contextlib.closing(connection)


def check_insert(name: str, sql: str, is_synced: bool = False, is_queued: bool = False) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    with connect_device(volume) as tablet, connect_device(volume) as office:
        if is_queued:
            tablet.execute("SELECT lazypage_set_offline(1)")
            tablet.execute(sql)
        office.execute("CREATE UNIQUE INDEX customer_by_name ON customer(name COLLATE NOCASE)")
        tablet.execute("SELECT lazypage_set_offline(0)")
        if is_synced or is_queued:
            tablet.execute("SELECT lazypage_sync()")
        if not is_queued:
            capture_error(tablet.execute, sql)
        for conflict in json.loads(tablet.execute("SELECT lazypage_conflicts()").fetchone()[0]):
            capture_error(tablet.execute, "SELECT lazypage_resolve(?, 'mine')", [conflict["token"]])
        for connection in tablet, office:
            connection.execute("SELECT lazypage_sync()")
        rows = office.execute("SELECT name FROM customer NOT INDEXED").fetchall()
        integrity = office.execute("PRAGMA integrity_check").fetchall()
    check_result(name, rows == [("Öberg",)] and integrity == [("ok",)], (rows, integrity))


script = "'" + INSERT_SQL.replace("'", "''") + "'"
check_insert("control: the device has synced", f"SELECT lazypage_submit({script})", is_synced=True)
check_insert("submit", f"SELECT lazypage_submit({script})")
check_insert("submit in script mode", f"SELECT lazypage_submit({script}, 'script')")
check_insert("run_transaction", f"SELECT lazypage_run_transaction({script})")
check_insert("queued before the index", f"SELECT lazypage_queue({script})", is_queued=True)
check_insert("mine for an offline COMMIT", INSERT_SQL, is_queued=True)
exit_with_status()
