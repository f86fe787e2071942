"""Input: an application runs `PRAGMA optimize` before it closes, as SQLite recommends. It does so
offline, between two edits, through the DB-API and the extension. Another device commits to another
table. The first device syncs, and resolves any conflict with `mine`. The DB-API also runs the pragma
online with a `submit` token and with a `read` token, when the statistics are current.
Expected: both edits commit and the outbox is empty. With current statistics the pragma succeeds,
because it writes nothing, as on a read-only file in SQLite.
270b0c88: the DB-API raises an error offline and with a `submit` token, but not with a `read` token. No edit is lost.
"""

import itertools
import json

import lazypage
from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    connect_extension,
    create_token,
    exit_with_status,
)

READ = "SELECT id FROM visit WHERE owner = 7"
cluster = Cluster()
for interface, has_statistics in itertools.product(("DB-API", "extension"), (False, True)):
    name = f"{interface}, has_statistics={has_statistics}"
    volume = cluster.create_volume(
        build_visits(2_000) + "CREATE TABLE other(value);" + "ANALYZE;" * has_statistics
    )
    if interface == "extension":
        connection = connect_extension(volume, cluster.create_path())
        connection.executescript("PRAGMA integrity_check; SELECT lazypage_set_offline(1)")
    else:
        connection = lazypage.Connection(
            cluster.open_resident_replica(volume), isolation_level=None
        )
        connection.replica.set_offline(True)
    connection.execute(READ).fetchall()
    connection.execute("UPDATE visit SET counter = 1 WHERE id = 1")
    _, error = capture_error(connection.execute, "PRAGMA optimize")
    if has_statistics:
        check_result(f"{name}: offline pragma", error is None, repr(error))
    connection.execute("UPDATE visit SET counter = 1 WHERE id = 2")
    cluster.open_replica(volume).execute("INSERT INTO other VALUES (1)")
    if interface == "extension":
        _, sync_error = capture_error(
            connection.executescript,
            """SELECT lazypage_set_offline(0); SELECT lazypage_sync();
            SELECT lazypage_resolve(value ->> 'token', 'mine') FROM json_each(lazypage_conflicts());
            SELECT lazypage_sync()""",
        )
        outbox = json.loads(connection.execute("SELECT lazypage_outbox()").fetchone()[0])
    else:
        connection.replica.set_offline(False)
        _, sync_error = capture_error(connection.sync)
        outbox = [write.error for write in connection.replica.list_outbox()]
    rows = cluster.read_exported_rows(volume, "SELECT id FROM visit WHERE counter = 1")
    check_result(
        f"{name}: edits",
        rows == [(1,), (2,)] and not outbox,
        f"{rows}; pragma: {error!r}; sync: {sync_error!r}; {outbox}",
    )

for access in ("submit", "read"):
    connection = lazypage.connect(
        volume, cluster.create_path(), token=create_token(volume, access), isolation_level=None
    )
    connection.execute(READ).fetchall()
    _, error = capture_error(connection.execute, "PRAGMA optimize")
    check_result(f"DB-API, online, {access} token", error is None, repr(error))
exit_with_status()
