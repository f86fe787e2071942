"""Input: a `submit` token stores zeroblob(900000) in the last column of a row, in `checked` mode.
Expected: the write commits, and every node keeps running (R3, B5).
bb9feb3 and cc8123e: the leader gets SIGSEGV in fillInCell. The client repeats the write on the next
leader, which crashes too, so every volume is unavailable. The write stays queued.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = "CREATE TABLE photo(id INTEGER PRIMARY KEY, image); INSERT INTO photo VALUES (1, NULL)"
INSERT_SQL = "INSERT INTO photo(image) VALUES ({})"

for name, mode, sql in (
    ("control: a small zeroblob", "checked", INSERT_SQL.format("zeroblob(100000)")),
    ("control: another blob", "checked", INSERT_SQL.format("randomblob(900000)")),
    ("INSERT", "checked", INSERT_SQL.format("zeroblob(900000)")),
    ("control: UPDATE", "checked", "UPDATE photo SET image = zeroblob(900000)"),
    ("control: INSERT", "script", INSERT_SQL.format("zeroblob(900000)")),
):
    cluster = Cluster()
    volume, initial_pids = cluster.create_volume(SETUP_SQL), cluster.get_node_pids()
    replica = cluster.open_resident_replica(volume, create_client(volume, "submit", timeout=8))
    _, error = capture_error(replica.execute, sql, mode=mode)
    pids = cluster.get_node_pids()
    check_result(f"{name}, {mode}", pids == initial_pids and not error, f"{pids}, {error!r}")
    cluster.run_command("down")
exit_with_status()
