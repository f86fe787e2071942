"""Input: two devices insert the part A7. The tablet's refusal arrives with the reply to an unrelated write, so no call
reports it. The tablet reads the committed A7, and edits it with the token of that read.
Expected (C4): the edit was made on the committed row, so it commits. It does after `list_outbox` (control).
Fault: it is blocked, since it states a key that the refused write has inserted.
"""

from support import Cluster, capture_error, check_result, exit_with_status, wait_until

SETUP_SQL = "CREATE TABLE part(code TEXT PRIMARY KEY, stock); CREATE TABLE note(body)"
EDIT_SQL = "UPDATE part SET stock = 3 WHERE code = 'A7'"

cluster = Cluster("--shards", 1)
for name, is_reported in (("control: a reported refusal", True), ("an unreported refusal", False)):
    volume = cluster.create_volume(SETUP_SQL)
    tablet = cluster.open_resident_replica(volume)
    tablet.queue_script("INSERT INTO part VALUES ('A7', 1)")
    cluster.client.execute_remote(volume, "INSERT INTO part VALUES ('A7', 2)")
    tablet.execute("INSERT INTO note VALUES ('unrelated')", mode="checked")
    # The sync in that reply is not repeated if it fails. A subscription's is, and reports no refusal.
    subscription = tablet.subscribe()
    assert wait_until(lambda: tablet.query("SELECT * FROM part").rows)
    del subscription
    if is_reported:
        tablet.list_outbox()
    screen = tablet.query("SELECT * FROM part")
    assert screen.rows == [("A7", 2)], screen.rows
    _, error = capture_error(tablet.execute, EDIT_SQL, mode="checked", based_on=screen.read_token)
    check_result(name, not error, error)
exit_with_status()
