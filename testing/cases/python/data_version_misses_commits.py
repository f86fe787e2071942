"""Input: a DB-API connection polls `PRAGMA data_version`, to invalidate a cache. (1) A second connection
of the replica commits in `checked` mode. (2) Another device commits, and the replica syncs while the
second connection has a read transaction. (3) A `checked` transaction reads the pragma and then writes,
with no other writer.
Expected (C19, L7; python.md: "A pragma applies to its connection ... or raises an error"): as in SQLite,
the value differs after another connection's commit, and the write commits. Except in the controls, the
pragma may instead fail.
bb9feb3: in (1) and (2) the rows change and the value does not. (3) gets `Conflict`.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

INCREMENT = "UPDATE job SET counter = counter + 1"
cluster = Cluster()


def open_connections(mode):
    """Returns a new volume, and two connections in autocommit mode that share a replica of it."""
    volume = cluster.create_volume("CREATE TABLE job(counter); INSERT INTO job VALUES (0)")
    arguments, options = (volume, cluster.create_path()), {"mode": mode, "isolation_level": None}
    return volume, lazypage.connect(*arguments, **options), lazypage.connect(*arguments, **options)


def read_state(connection):
    """Returns (data_version, counter). The version is None if the pragma fails."""
    version, _ = capture_error(lambda: connection.execute("PRAGMA data_version").fetchone()[0])
    return version, connection.execute("SELECT counter FROM job").fetchone()[0]


def check_version_change(name, before, after):
    has_failed = None in (before[0], after[0])
    is_detected = not name.startswith("control") if has_failed else after[0] != before[0]
    check_result(name, is_detected, f"(data_version, counter) is {before}, then {after}")


for prefix, mode in (("control: ", "strict"), ("", "checked")):
    _, poller, other = open_connections(mode)
    before = read_state(poller)
    other.execute(INCREMENT)
    check_version_change(f"{prefix}{mode} commit of another connection", before, read_state(poller))

for prefix, has_reader in (("control: ", False), ("", True)):
    volume, poller, other = open_connections("strict")
    before = read_state(poller)
    if has_reader:
        other.execute("BEGIN")
        other.execute("SELECT * FROM job")
    with cluster.open_replica(volume) as other_device:
        other_device.execute(INCREMENT)
    poller.sync()
    check_version_change(
        f"{prefix}another device's commit, {has_reader=}", before, read_state(poller)
    )

for prefix, query in (("control: ", "PRAGMA schema_version"), ("", "PRAGMA data_version")):
    _, connection, _ = open_connections("checked")
    connection.isolation_level, errors = "", []
    for _ in range(3):
        _, pragma_error = capture_error(connection.execute, query)
        if prefix and pragma_error:
            errors.append(pragma_error)
        errors.append(
            capture_error(lambda: (connection.execute(INCREMENT), connection.commit()))[1]
        )
        connection.rollback()
    check_result(f"{prefix}writes after {query}", not any(errors), errors)
exit_with_status()
