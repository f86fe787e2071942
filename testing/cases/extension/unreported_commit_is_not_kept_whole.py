"""Input: an offline extension connection has a queued `lazypage_submit`, so a plain write cannot be
queued. Outside BEGIN, it writes a blob, or reads one row of an INSERT with RETURNING and then runs
an UPDATE. The commit fails in `close`, whose result Python ignores. The application goes online,
and forces each refused write.
Expected: (C32, P7.2, K208) an error, or the outbox keeps the write and its retry stores its values.
fd75f69: a blob handle has no SQL, so nothing is kept. Of the two statements only the first is kept,
as text whose REAL parameters have 15 digits. bb9feb3 keeps none of these writes.
"""

import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension

SETUP_SQL = "CREATE TABLE reading(value); INSERT INTO reading VALUES (zeroblob(2))"
INSERT_SQL = "INSERT INTO reading VALUES (?), (0) RETURNING rowid"
TIMESTAMP = 1799426186.123456


def insert_text(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT_SQL, ("text",)).fetchone()


def insert_real(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT_SQL, (TIMESTAMP,)).fetchone()


def write_blob(connection: sqlite3.Connection) -> None:
    with connection.blobopen("reading", "value", 1) as blob:
        blob.write(b"ab")


def insert_and_update(connection: sqlite3.Connection) -> None:
    cursor = connection.execute(INSERT_SQL, ("text",))
    cursor.fetchone()
    connection.execute("UPDATE reading SET value = 'updated' WHERE rowid = 1")
    cursor.close()


cluster = Cluster()
for name, run_write, expected_value in (
    ("control: RETURNING with text", insert_text, "text"),
    ("a blob write", write_blob, b"ab"),
    ("a second statement", insert_and_update, "updated"),
    ("RETURNING with a REAL", insert_real, TIMESTAMP),
):
    volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    call_function(connection, "lazypage_submit(?)", "INSERT INTO note(body) VALUES ('first')")
    _, error = capture_error(run_write, connection)
    call_function(connection, "lazypage_set_offline(0)")
    for write in call_function(connection, "lazypage_sync()")["conflicts"]:
        capture_error(call_function, connection, "lazypage_retry(?, 1)", write["transaction_id"])
    refusals = call_function(connection, "lazypage_sync()")["conflicts"]
    rows = cluster.read_committed_rows(volume, "SELECT value FROM reading")
    is_correct = error or refusals or (expected_value,) in rows
    check_result(name, is_correct, f"committed {rows}, error {error!r}, {len(refusals)} refusals")
exit_with_status()
