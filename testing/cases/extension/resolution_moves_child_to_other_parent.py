"""Input: one offline COMMIT of the extension gives a parent's key to another row: by DELETE and INSERT, by
a change of the key and an INSERT, or by REPLACE. Meanwhile another device adds a child to the old parent.
The application runs the documented recovery, which keeps `mine` only for a conflict without rows.
Expected: (E8, E9) the conflict lists the child, since the foreign key has read the children of that key.
Or the rows equal those of plain SQLite, in which the foreign key's action applies to the child.
Fault: the conflict has no rows, and the recovery commits. The child belongs to the new parent. CASCADE does
not apply, and RESTRICT does not refuse the write.
"""

import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """
    CREATE TABLE asset(tag {key_type} PRIMARY KEY, model TEXT);
    CREATE TABLE fault(tag REFERENCES asset ON DELETE {action} ON UPDATE {action}, body TEXT);
    INSERT INTO asset VALUES (7, 'old pump'), (9, 'boiler');"""
DELETE_SQL = "DELETE FROM asset WHERE tag = 7"
RENAME_SQL = "UPDATE asset SET tag = 8 WHERE tag = 7"
INSERT_SQL = "INSERT INTO asset VALUES (7, 'new pump')"
REPLACE_SQL = "REPLACE INTO asset VALUES (7, 'new pump')"
CHILD_SQL = "INSERT INTO fault SELECT tag, 'leak of the ' || model FROM asset WHERE tag = 7"
QUERY_SQL = "SELECT body, model FROM fault LEFT JOIN asset USING (tag)"
cluster = Cluster()


def run_in_plain_sqlite(setup_sql, offline_sql):
    """Returns the rows of QUERY_SQL after CHILD_SQL and then `offline_sql`, which may fail."""
    connection = sqlite3.connect(":memory:", isolation_level=None)
    connection.executescript(f"{setup_sql} PRAGMA foreign_keys = ON; {CHILD_SQL}")
    capture_error(connection.executescript, offline_sql)
    connection.rollback()
    return connection.execute(QUERY_SQL).fetchall()


for name, key_type, action, offline_sql in (
    ("control: two COMMITs", "TEXT", "CASCADE", f"{DELETE_SQL}; {INSERT_SQL}"),
    (
        "control: the key is the rowid",
        "INTEGER",
        "CASCADE",
        f"BEGIN; {DELETE_SQL}; {INSERT_SQL}; END",
    ),
    ("DELETE and INSERT", "TEXT", "CASCADE", f"BEGIN; {DELETE_SQL}; {INSERT_SQL}; END"),
    ("DELETE and INSERT, RESTRICT", "TEXT", "RESTRICT", f"BEGIN; {DELETE_SQL}; {INSERT_SQL}; END"),
    ("UPDATE of the key and INSERT", "TEXT", "CASCADE", f"BEGIN; {RENAME_SQL}; {INSERT_SQL}; END"),
    ("REPLACE of a rowid", "INTEGER", "CASCADE", REPLACE_SQL),
):
    setup_sql = SETUP_SQL.format(key_type=key_type, action=action)
    conflicts, rows = run_offline_race(cluster, offline_sql, [CHILD_SQL], QUERY_SQL, setup_sql)
    expected_rows = run_in_plain_sqlite(setup_sql, offline_sql)
    check_result(
        name,
        conflicts or rows == expected_rows,
        f"{len(conflicts)} conflicts with rows, committed {rows}, plain SQLite {expected_rows}",
    )
exit_with_status()
