"""Input: a connection of the extension has replaced `floor`, as SQLAlchemy's dialect for pysqlite does, or nothing in the control.
It goes offline before it has read the schema, and queues an INSERT that calls no function.
Expected (E13): the script is queued without its pages, and commits at the next sync.
Fault: `NotResident`. With any replaced built-in, the device compiles the script first, although the servers check it too.
"""

import contextlib
import itertools
import math

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

INSERT_SQL = "INSERT INTO note(body) VALUES ('text')"

cluster = Cluster("--shards", 1)
for is_replaced, mode in itertools.product((False, True), ("checked", "script")):
    volume = cluster.create_volume("CREATE TABLE note(id INTEGER PRIMARY KEY, body)")
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as connection:
        if is_replaced:
            connection.create_function("floor", 1, math.floor)
        connection.execute("SELECT lazypage_set_offline(1)")
        _, error = capture_error(
            connection.execute, "SELECT lazypage_queue(?, ?)", (INSERT_SQL, mode)
        )
        connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    name = "a replaced function" if is_replaced else "control: no replacement"
    check_result(f"{name}, {mode}", rows == [("text",)], (rows, error))
exit_with_status()
