"""Input: a device runs a legal statement of 32 KB: a chain of five common table expressions,
each of which applies ISNULL 900 times to the column of the previous one. It is sent once as a
query with a `read` token, and once as a `script` write with a `submit` token.
Expected: rows or LimitExceeded, and every node keeps running (R3, R4, B5).
bb9feb3: the leader aborts with a stack overflow. The client repeats the request on the next leader,
which aborts too, so every volume of the cluster is unavailable. A write stays in the outbox, and aborts the
restarted nodes at the next sync. Plain SQLite and the device run the same statement without an error.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client


def build_statement(level_count, prefix):
    column = "a" + " ISNULL" * 900
    levels = "".join(
        f", s{index + 1} AS (SELECT {column} AS a FROM s{index})" for index in range(level_count)
    )
    return f"WITH s0 AS (SELECT a FROM item){levels} {prefix} SELECT a FROM s{level_count}"


for access, prefix in (("read", ""), ("submit", "INSERT INTO item")):
    cluster = Cluster()
    setup_sql = "CREATE TABLE item(a); INSERT INTO item VALUES (1), (zeroblob(100000));"
    volume, other_volume = cluster.create_volume(setup_sql), cluster.create_volume(setup_sql)
    client, initial_pids = create_client(volume, access, timeout=8), cluster.get_node_pids()
    for level_count in (1, 5, 6, 8):
        with cluster.open_replica(volume, client) as replica:
            sql = build_statement(level_count, prefix)
            _, error = capture_error(replica.execute, sql, mode="script")
        pids = cluster.get_node_pids()
        name = f"{access} token, {level_count} levels, {len(sql)} bytes"
        is_control = level_count == 1
        is_permitted = not error or (not is_control and error.kind == "LimitExceeded")
        check_result(
            f"control: {name}" if is_control else name,
            pids == initial_pids and is_permitted,
            f"node pids {pids}, error {error!r}",
        )
        if pids != initial_pids:
            break
    _, error = capture_error(cluster.open_replica, other_volume, lazypage.Client(timeout=5))
    check_result(f"{access} token: another volume syncs", error is None, repr(error))
exit_with_status()
